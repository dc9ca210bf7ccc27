package io.lockstep.protocol.cluster;

/**
 * How busy a projector replica is.
 *
 * @param busyNanos the time for which its stages have run, divided by the number of workers on its node
 * @param loopCpuPercent the share of a core that its event loop has recently used, for all roles
 */
public record ProjectorUsage(long busyNanos, int loopCpuPercent) {
    public static final ProjectorUsage NONE = new ProjectorUsage(0, 0);
}
