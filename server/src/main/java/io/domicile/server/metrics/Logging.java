package io.domicile.server.metrics;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.FilterReply;
import ch.qos.logback.core.util.FileSize;
import io.domicile.core.runtime.StackTraces;
import io.domicile.server.warmup.WarmUp;
import io.domicile.server.warmup.WarmUpThread;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Configures the process's log, and describes exceptions so that they can be logged. */
public final class Logging {
    private static final String PATTERN =
            "%d{\"yyyy-MM-dd'T'HH:mm:ss.SSSX\",UTC} %-5level [%thread] %logger{0}: %msg%n";
    private static final long MAX_FILE_BYTES = 64 << 20;
    private static final int ROTATED_FILE_COUNT = 4;
    private static final int QUEUE_CAPACITY = 8192;

    private Logging() {}

    /**
     * Sends the log to a rotated {@code file}, or to standard error if it is null. {@code level} applies to Domicile's
     * classes only: the debug messages of libraries may quote network input.
     */
    public static void configureLog(@Nullable Path file, String level) throws IOException {
        LoggerContext context = getContext();
        context.reset();
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern(PATTERN);
        encoder.start();
        OutputStreamAppender<ILoggingEvent> output =
                file == null ? createConsoleAppender() : createFileAppender(context, file);
        output.setContext(context);
        output.setEncoder(encoder);
        output.start();
        if (!output.isStarted()) {
            throw new IOException("cannot open log_file " + file);
        }

        // A stalled disk drops messages instead of blocking an event loop.
        AsyncAppender queue = new AsyncAppender();
        queue.setContext(context);
        queue.setQueueSize(QUEUE_CAPACITY);
        queue.setNeverBlock(true);
        queue.addFilter(new Filter<>() {
            @Override
            public FilterReply decide(ILoggingEvent event) {
                boolean isSynthetic = event.getThreadName().equals(WarmUpThread.THREAD_NAME)
                        && !event.getLoggerName().equals(WarmUp.class.getName());
                return isSynthetic ? FilterReply.DENY : FilterReply.NEUTRAL;
            }
        });
        queue.addAppender(output);
        queue.start();
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(queue);
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
        context.getLogger("io.domicile").setLevel(Level.toLevel(level));
    }

    /** Writes the queued messages, waiting at most 1 s, and closes the log. */
    public static void closeLog() {
        getContext().stop();
    }

    /** See {@link StackTraces#describeWithoutContents}. */
    public static String describeWithoutContents(Throwable error) {
        return StackTraces.describeWithoutContents(error);
    }

    private static LoggerContext getContext() {
        return (LoggerContext) LoggerFactory.getILoggerFactory();
    }

    private static OutputStreamAppender<ILoggingEvent> createConsoleAppender() {
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setTarget("System.err");
        return appender;
    }

    private static OutputStreamAppender<ILoggingEvent> createFileAppender(LoggerContext context, Path file) {
        RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
        appender.setFile(file.toString());
        FixedWindowRollingPolicy rotation = new FixedWindowRollingPolicy();
        rotation.setContext(context);
        rotation.setParent(appender);
        // In a file name pattern, parentheses group and '%' starts a conversion.
        rotation.setFileNamePattern(file.toString().replaceAll("[%()]", "\\\\$0") + ".%i");
        rotation.setMaxIndex(ROTATED_FILE_COUNT);
        rotation.start();
        SizeBasedTriggeringPolicy<ILoggingEvent> trigger = new SizeBasedTriggeringPolicy<>();
        trigger.setContext(context);
        trigger.setMaxFileSize(new FileSize(MAX_FILE_BYTES));
        trigger.start();
        appender.setRollingPolicy(rotation);
        appender.setTriggeringPolicy(trigger);
        return appender;
    }
}
