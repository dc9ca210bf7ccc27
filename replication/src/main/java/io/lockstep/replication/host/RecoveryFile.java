package io.lockstep.replication.host;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import io.lockstep.replication.raft.RecoveryRecord;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.codec.RecordFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the {@link RecoveryRecord}s of one lane in one file, so that the changes of all groups share a write. */
public final class RecoveryFile {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryFile.class);
    private static final String DIRECTORY = "cluster";
    private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

    record Content(Map<Integer, RecoveryRecord> recordsByGroupId) {}

    private final Disk disk;
    private final EventLoop loop;
    private final String fileName;
    private final IntConsumer onGroupDurable;
    private final Map<Integer, GroupStore> stores = new TreeMap<>();
    private boolean isWriting;

    /** Reads the file, which blocks. {@code onGroupDurable} gets the id of each group whose record became durable. */
    public RecoveryFile(NodeRuntime runtime, int lane, IntConsumer onGroupDurable) {
        this.disk = runtime.disk();
        this.loop = runtime.loop(lane);
        this.fileName = "recovery-" + lane;
        this.onGroupDurable = onGroupDurable;
        try {
            Content content = RecordFiles.read(disk, DIRECTORY, fileName, Content.class);
            if (content != null) {
                content.recordsByGroupId().forEach((groupId, record) -> stores.put(groupId, new GroupStore(record)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public RecoveryRecord.Store openGroup(int groupId) {
        return stores.computeIfAbsent(groupId, _ -> new GroupStore(RecoveryRecord.EMPTY));
    }

    private void writeFile() {
        Map<Integer, RecoveryRecord> records = new TreeMap<>(Maps.transformValues(stores, GroupStore::getRecord));
        loop.runBlocking(
                () -> {
                    RecordFiles.write(disk, DIRECTORY + "/" + fileName, Content.class, new Content(records));
                    return records;
                },
                this::onWritten,
                failure -> {
                    LOG.warn("Cannot write {}/{}; retrying: {}", DIRECTORY, fileName, failure.toString());
                    loop.schedule(RETRY_DELAY_NANOS, this::writeFile);
                });
    }

    private void onWritten(Map<Integer, RecoveryRecord> records) {
        records.forEach((groupId, record) -> {
            GroupStore store = requireNonNull(stores.get(groupId));
            store.isDurable = store.record.equals(record);
            if (store.isDurable) {
                onGroupDurable.accept(groupId);
            }
        });
        isWriting = !stores.values().stream().allMatch(GroupStore::isDurable);
        if (isWriting) {
            writeFile();
        }
    }

    private final class GroupStore implements RecoveryRecord.Store {
        private RecoveryRecord record;
        private boolean isDurable = true;

        GroupStore(RecoveryRecord record) {
            this.record = record;
        }

        @Override
        public RecoveryRecord getRecord() {
            return record;
        }

        @Override
        public void saveRecord(RecoveryRecord changed) {
            record = changed;
            isDurable = false;
            if (!isWriting) {
                isWriting = true;
                loop.executeAfterEvents(RecoveryFile.this::writeFile);
            }
        }

        @Override
        public boolean isDurable() {
            return isDurable;
        }
    }
}
