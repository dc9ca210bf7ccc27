package io.lockstep.controller;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in a seed's data directory without which no cluster is created. Empty seeds cannot otherwise tell a first start
 * from the loss of their disks while they are cut off from their cluster.
 */
public final class CreationMarker {
    public static final String FILE_NAME = "create-cluster";

    private static final Logger LOG = LoggerFactory.getLogger(CreationMarker.class);

    private final Disk disk;
    private final EventLoop loop;
    private boolean isPresent;
    private boolean isRetired;

    CreationMarker(Disk disk, EventLoop loop) throws IOException {
        this.disk = disk;
        this.loop = loop;
        this.isPresent = isOnDisk();
    }

    boolean allowsCreation() {
        return isPresent && !isRetired;
    }

    /** Returns whether this node belongs to a cluster. */
    boolean isRetired() {
        return isRetired;
    }

    /** Looks for the file again, so that an operator who forgot it need not restart the node. */
    void refresh() {
        if (!isRetired) {
            loop.runBlocking(
                    this::isOnDisk,
                    isFound -> isPresent = isFound,
                    failure -> LOG.warn("Cannot look for the file {}: {}", FILE_NAME, failure.toString()));
        }
    }

    /** Deletes the file. Call it once the identity of the node's cluster is stored. */
    void retire() {
        if (!isRetired) {
            isRetired = true;
            loop.runBlocking(
                    this::deleteIfOnDisk,
                    _ -> {},
                    failure -> LOG.warn("Cannot delete the file {}: {}", FILE_NAME, failure.toString()));
        }
    }

    private boolean deleteIfOnDisk() throws IOException {
        boolean isFound = isOnDisk();
        if (isFound) {
            disk.delete(FILE_NAME);
        }
        return isFound;
    }

    private boolean isOnDisk() throws IOException {
        return disk.list("").contains(FILE_NAME);
    }
}
