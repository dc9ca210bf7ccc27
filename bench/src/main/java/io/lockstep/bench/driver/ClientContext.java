package io.lockstep.bench.driver;

import io.lockstep.client.DatabaseUrl;
import java.nio.channels.Selector;
import java.util.Queue;
import java.util.function.Consumer;

/** What the connections of one client thread share. Other threads hand it work through {@code tasks}. */
record ClientContext(DatabaseUrl url, Selector selector, Queue<Runnable> tasks, Consumer<String> violations) {}
