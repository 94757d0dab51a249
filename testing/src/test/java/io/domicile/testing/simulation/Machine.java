package io.domicile.testing.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** An endpoint of the network, with its own clocks. It runs a node or a client, and can be paused. */
final class Machine {
    final int id;
    final String name;
    final int jurisdiction;
    final int region;
    final boolean hostsClient;
    final SimulatedClock clock;
    final SimulatedSigner signer;

    /** How long each disk read on a shard's thread blocks the machine. */
    long readLatencyNanos;

    private final EventQueue events;
    private final SplittableRandom random;
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private final List<Runnable> deferredTimers = new ArrayList<>();
    private int pauseCount;
    private int shardTaskDepth;

    /** {@code id} is the index in the cluster's list of machines. */
    Machine(
            Environment environment,
            Scenario scenario,
            int id,
            String name,
            int jurisdiction,
            int region,
            boolean hostsClient) {
        this.id = id;
        this.name = name;
        this.jurisdiction = jurisdiction;
        this.region = region;
        this.hostsClient = hostsClient;
        events = environment.events;
        signer = new SimulatedSigner(name);
        random = environment.createRandom("machine " + name);
        clock = new SimulatedClock(environment.events, random, scenario.maxClockDrift());
    }

    boolean isPaused() {
        return pauseCount > 0;
    }

    /** Runs {@code task} now, or in order after the pause. */
    void runTask(Runnable task) {
        if (isPaused()) {
            deferredTasks.add(task);
        } else {
            task.run();
        }
    }

    /** Like {@link #runTask}, but after a pause the timer may fire before or after any of the waiting tasks. */
    void runTimer(Runnable timer) {
        if (isPaused()) {
            deferredTimers.add(timer);
        } else {
            timer.run();
        }
    }

    void beginShardTask() {
        shardTaskDepth++;
    }

    void chargeRead() {
        clock.blockedNanos += shardTaskDepth > 0 ? readLatencyNanos : 0;
    }

    /** Pauses the machine until simulated time has reached the clock readings of the task. */
    void endShardTask() {
        if (--shardTaskDepth == 0 && clock.blockedNanos > 0) {
            pause();
            events.scheduleNanos(clock.blockedNanos, this::resume);
            clock.blockedNanos = 0;
        }
    }

    void pause() {
        pauseCount++;
    }

    void resume() {
        if (--pauseCount == 0) {
            List<Runnable> tasks = new ArrayList<>(deferredTasks);
            tasks.addAll(random.nextInt(tasks.size() + 1), deferredTimers);
            deferredTasks.clear();
            deferredTimers.clear();
            tasks.forEach(this::runTask);
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
