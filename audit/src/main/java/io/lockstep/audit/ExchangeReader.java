package io.lockstep.audit;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.audit.AuditClient;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.PageRequestSlot;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One worker's receiving side of an exchange. It requests or buffers one page of each producer at a time, and assembles
 * rows that span pages for one producer at a time.
 */
final class ExchangeReader implements RowSource {
    static final SqlError WORKER_RESTARTED = new SqlError(SqlState.CANNOT_CONNECT_NOW, "an audit worker has restarted");

    private final AuditClient client;
    private final LongFunction<AuditMessage.FetchRows> requestFactory;
    private final List<Producer> producers;
    private final Queue<Producer> readyProducers = new ArrayDeque<>();
    private final PageRequestSlot request = new PageRequestSlot();
    private @Nullable Assembly assembly;
    private int unfinishedProducerCount;
    private boolean isStarted;

    private record Assembly(Producer producer, ByteBuffer packedRows) {}

    /** Creates a reader. {@code requestFactory} returns the request for a page index. */
    ExchangeReader(AuditClient client, List<Address> workers, LongFunction<AuditMessage.FetchRows> requestFactory) {
        this.client = client;
        this.requestFactory = requestFactory;
        this.producers = workers.stream().map(Producer::new).toList();
        this.unfinishedProducerCount = workers.size();
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        if (!isStarted) {
            isStarted = true;
            producers.forEach(Producer::requestPage);
        }
        request.setCallbacks(onPage, onError);
        deliverPage();
    }

    @Override
    public void close() {
        producers.forEach(producer -> producer.call.cancel());
    }

    private void deliverPage() {
        Producer producer = assembly == null ? readyProducers.peek() : assembly.producer();
        if (!request.isWaiting() || producer == null || !readyProducers.remove(producer)) {
            return;
        }
        AuditMessage.ExchangePage page = requireNonNull(producer.lastPage);
        if (page.isLast()) {
            unfinishedProducerCount--;
        } else {
            producer.requestPage();
        }
        if (assembly == null && page.remainingBytes() > 0) {
            assembly = new Assembly(producer, ByteBuffer.allocate(page.packedRows().length + page.remainingBytes()));
        }
        byte[] packedRows = assembly == null
                ? page.packedRows()
                : assembly.packedRows().put(page.packedRows()).array();
        if (page.remainingBytes() == 0) {
            assembly = null;
            request.deliverPage(
                    new RowPage(PackedRows.decodeLazily(packedRows, RowCodec::decode), unfinishedProducerCount == 0));
        }
    }

    private final class Producer {
        private final Address address;
        private Cancellable call = Cancellable.NONE;
        private AuditMessage.@Nullable ExchangePage lastPage;
        private long receivedPageCount;

        Producer(Address address) {
            this.address = address;
        }

        void requestPage() {
            call = client.pollWorker(
                    address,
                    requestFactory.apply(receivedPageCount),
                    AuditMessage.ExchangePage.class,
                    this::onPage,
                    request::fail);
        }

        private void onPage(AuditMessage.ExchangePage page) {
            if (lastPage != null && lastPage.producerId() != page.producerId()) {
                request.fail(WORKER_RESTARTED);
                return;
            }
            lastPage = page;
            receivedPageCount++;
            readyProducers.add(this);
            deliverPage();
        }
    }
}
