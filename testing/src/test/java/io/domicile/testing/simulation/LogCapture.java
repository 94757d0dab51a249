package io.domicile.testing.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.FormattingTuple;
import org.slf4j.helpers.MessageFormatter;

/** Diverts the log lines of a simulation's thread, at every level. Other threads log as usual. */
final class LogCapture extends TurboFilter {
    private static final ScopedValue<Consumer<String>> RECEIVER = ScopedValue.newInstance();

    static {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(new LogCapture());
    }

    static void runCapturing(Consumer<String> receiver, Runnable action) {
        ScopedValue.where(RECEIVER, receiver).run(action);
    }

    @Override
    public FilterReply decide(
            Marker marker, Logger logger, Level level, String format, Object[] arguments, Throwable throwable) {
        if (!RECEIVER.isBound()) {
            return FilterReply.NEUTRAL;
        }
        if (format == null) {
            // The caller asks whether the level is enabled.
            return FilterReply.ACCEPT;
        }
        FormattingTuple message = MessageFormatter.arrayFormat(format, arguments);
        StringBuilder line = new StringBuilder(level + " " + message.getMessage());
        for (Throwable cause = throwable != null ? throwable : message.getThrowable();
                cause != null;
                cause = cause.getCause()) {
            line.append(": ").append(cause);
        }
        RECEIVER.get().accept(line.toString());
        return FilterReply.DENY;
    }
}
