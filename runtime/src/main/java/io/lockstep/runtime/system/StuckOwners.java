package io.lockstep.runtime.system;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.codec.RecordFiles;
import io.lockstep.runtime.work.TaskOwner;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The stored owners of the tasks for which {@link LoopWatchdog} has ended this node, newest first. */
record StuckOwners(List<TaskOwner> owners) {
    private static final Logger LOG = LoggerFactory.getLogger(StuckOwners.class);
    private static final String DIRECTORY = "crashes";
    private static final String FILE_NAME = "stuck-owners";
    private static final int MAX_OWNER_COUNT = 4096;

    static List<TaskOwner> readOwners(Disk disk) {
        try {
            StuckOwners stored = RecordFiles.read(disk, DIRECTORY, FILE_NAME, StuckOwners.class);
            return stored == null ? List.of() : stored.owners();
        } catch (IOException e) {
            LOG.warn("Cannot read {}/{}", DIRECTORY, FILE_NAME, e);
            return List.of();
        }
    }

    static void addOwners(Disk disk, List<TaskOwner> newOwners) {
        List<TaskOwner> owners = Stream.concat(newOwners.stream(), readOwners(disk).stream())
                .distinct()
                .limit(MAX_OWNER_COUNT)
                .toList();
        try {
            RecordFiles.write(disk, DIRECTORY + "/" + FILE_NAME, StuckOwners.class, new StuckOwners(owners));
        } catch (IOException e) {
            LOG.warn("Cannot write {}/{}", DIRECTORY, FILE_NAME, e);
        }
    }
}
