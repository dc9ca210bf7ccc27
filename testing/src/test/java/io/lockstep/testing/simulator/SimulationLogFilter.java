package io.lockstep.testing.simulator;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import com.google.common.base.Throwables;
import io.lockstep.runtime.codec.CodecException;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.NoSuchElementException;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Silences the nodes unless the system property {@code simulationLog} is true. It also fails a run in which a role logs
 * a programming error, because a role that discards its state and rebuilds it would otherwise hide the bug.
 */
final class SimulationLogFilter extends TurboFilter implements AutoCloseable {
    private static final List<Class<?>> PROGRAMMING_ERRORS = List.of(
            IllegalStateException.class,
            IllegalArgumentException.class,
            NullPointerException.class,
            IndexOutOfBoundsException.class,
            ClassCastException.class,
            NoSuchElementException.class,
            ConcurrentModificationException.class,
            CodecException.class);

    private final LoggerContext loggerContext = (LoggerContext) LoggerFactory.getILoggerFactory();
    private final boolean printsLog = Boolean.getBoolean("simulationLog");

    static SimulationLogFilter install() {
        SimulationLogFilter filter = new SimulationLogFilter();
        filter.loggerContext.addTurboFilter(filter);
        return filter;
    }

    @Override
    public FilterReply decide(
            Marker marker, Logger logger, Level level, String format, Object[] arguments, Throwable thrown) {
        Object candidate =
                thrown != null || arguments == null || arguments.length == 0 ? thrown : arguments[arguments.length - 1];
        if (candidate instanceof Throwable failure
                && PROGRAMMING_ERRORS.stream().anyMatch(type -> type.isInstance(Throwables.getRootCause(failure)))) {
            throw new AssertionError(logger.getName() + " logged a programming error", failure);
        }
        return printsLog && logger.getName().startsWith("io.lockstep") ? FilterReply.ACCEPT : FilterReply.DENY;
    }

    @Override
    public void close() {
        loggerContext.getTurboFilterList().remove(this);
    }
}
