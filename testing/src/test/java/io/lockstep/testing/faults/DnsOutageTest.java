package io.lockstep.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.system.SystemDisk;
import io.lockstep.runtime.system.SystemRuntime;
import io.lockstep.runtime.system.peer.ClusterSecret;
import io.lockstep.runtime.system.peer.PeerSettings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DnsOutageTest {
    /** A node of 24 event loops has this many links to each peer, and each link makes its own lookup. */
    private static final int LINK_COUNT = 48;

    @Test
    void pendingLookupsDoNotBlockDiskWork(@TempDir Path directory) throws Exception {
        try (SystemRuntime runtime = new SystemRuntime(
                new PeerSettings(0, "node0" + UnresponsiveDns.DOMAIN + ":1", new ClusterSecret("s".repeat(32)), false),
                1,
                new SystemDisk(directory),
                new MemoryPool("computations", 0),
                new MemoryPool("large_arrays", 64 << 20),
                new SimpleMeterRegistry())) {
            runtime.start();
            Endpoint sender = runtime.network().bindEphemeral(0, (_, _) -> {});
            CountDownLatch diskWork = new CountDownLatch(1);
            runtime.loop(0).execute(() -> {
                for (int peerId = 1; peerId <= LINK_COUNT; peerId++) {
                    runtime.network().setPeerAddress(peerId, "node" + peerId + UnresponsiveDns.DOMAIN + ":1");
                    sender.send(new Address(peerId, 0, 1), new ShardMessage.Keepalive());
                }
                runtime.loop(0)
                        .schedule(
                                Duration.ofSeconds(1).toNanos(),
                                () -> runtime.loop(0)
                                        .runBlocking(runtime.disk()::usableBytes, _ -> diskWork.countDown(), _ -> {}));
            });
            boolean isFinished = diskWork.await(15, TimeUnit.SECONDS);
            UnresponsiveDns.TIMEOUT.countDown();
            assertThat(diskWork.await(2, TimeUnit.MINUTES)).isTrue();

            assertThat(isFinished).isTrue();
        }
    }
}
