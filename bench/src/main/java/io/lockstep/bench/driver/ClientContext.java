package io.lockstep.bench.driver;

import com.google.common.net.HostAndPort;
import io.lockstep.client.DatabaseUrl;
import java.nio.channels.Selector;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the connections of one client thread share. Other threads hand it work through {@code tasks}. */
record ClientContext(
        DatabaseUrl url,
        Selector selector,
        Queue<Runnable> tasks,
        Consumer<String> violations,
        @Nullable SharedSession sharedSession) {
    ClientContext withHost(HostAndPort host) {
        var hostUrl = url.withHosts(List.of(host));
        return new ClientContext(hostUrl, selector, tasks, violations, sharedSession);
    }

    ClientContext withSharedSession() {
        return new ClientContext(url, selector, tasks, violations, new SharedSession());
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
