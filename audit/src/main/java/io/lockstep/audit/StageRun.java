package io.lockstep.audit;

import static java.util.Objects.requireNonNull;

import io.lockstep.audit.plan.Parallelism;
import io.lockstep.audit.plan.ReferencePlan;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.audit.AuditStatus;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The jobs of one stage of a {@link ReferenceRun}, and where their outputs are. */
final class StageRun {
    /** One fragment of a stage. */
    record Source(StageRun stage, int fragmentIndex) {}

    /** A job reads the segments of its first input whose index, modulo {@code splitCount}, is {@code splitIndex}. */
    static final class Job {
        final int partition;
        final int splitIndex;
        final int splitCount;

        /** The worker of the last attempt. */
        @Nullable
        Address worker;

        Cancellable attempt = Cancellable.NONE;

        /** For each fragment, what the worker has stored, or null. Empty unless the job has finished. */
        List<AuditMessage.@Nullable Stored> outputs = List.of();

        /** Orders the job's last start or end among those of all jobs. */
        long eventNumber;

        long rowCount;
        int failureCount;
        boolean isExclusive;
        boolean hasFinishedOnce;

        Job(int partition, int splitIndex, int splitCount) {
            this.partition = partition;
            this.splitIndex = splitIndex;
            this.splitCount = splitCount;
        }
    }

    final ReferencePlan.Stage definition;
    final List<Source> inputs;
    final Set<Job> pendingJobs = new LinkedHashSet<>();
    final Set<Job> runningJobs = new LinkedHashSet<>();

    /** Empty until the inputs have been complete once. */
    private final List<Job> jobs = new ArrayList<>();

    StageRun(ReferencePlan.Stage definition, List<Source> inputs) {
        this.definition = definition;
        this.inputs = inputs;
    }

    boolean isComplete() {
        return !jobs.isEmpty() && pendingJobs.isEmpty() && runningJobs.isEmpty();
    }

    /** Returns whether every job has reported its digests, although its stored rows may have been lost since. */
    boolean hasFinishedOnce() {
        return jobs.stream().allMatch(job -> job.hasFinishedOnce);
    }

    boolean hasCompleteInputs() {
        return inputs.stream().allMatch(input -> input.stage().isComplete());
    }

    /**
     * Creates the jobs, unless they exist. A partition with more than its share of the first input, such as that of a
     * best seller, gets several.
     *
     * @param minSplitBytes a job with less input is not worth its overhead
     */
    void createJobs(JobPlacement placement, long minSplitBytes) {
        if (!jobs.isEmpty()) {
            return;
        }
        int partitionCount = definition.parallelism() == Parallelism.NONE ? 1 : placement.getPartitionCount();
        boolean isSplittable = definition.parallelism() == Parallelism.FIRST_INPUT_ROWS;
        long totalBytes = isSplittable
                ? IntStream.range(0, partitionCount)
                        .mapToLong(partition -> countBytes(inputs.subList(0, 1), partition))
                        .sum()
                : 0;
        long targetBytes = Math.max(minSplitBytes, totalBytes / placement.getTotalJobLimit());
        for (int partition = 0; partition < partitionCount; partition++) {
            int splitCount = isSplittable ? chooseSplitCount(partition, targetBytes) : 1;
            for (int split = 0; split < splitCount; split++) {
                jobs.add(new Job(partition, split, splitCount));
            }
        }
        pendingJobs.addAll(jobs);
    }

    /** Returns the segments of each input of {@code job}. */
    List<List<AuditJob.Segment>> listInputSegments(Job job) {
        List<List<AuditJob.Segment>> segmentsByInput = new ArrayList<>();
        for (Source input : inputs) {
            List<AuditJob.Segment> all = listSegments(input, job.partition);
            boolean isFirst = segmentsByInput.isEmpty();
            List<AuditJob.Segment> segments = IntStream.range(0, all.size())
                    .filter(index -> !isFirst || index % job.splitCount == job.splitIndex)
                    .mapToObj(all::get)
                    .filter(segment -> segment.byteCount() > 0)
                    .collect(Collectors.toCollection(ArrayList::new));
            // Otherwise all jobs would ask the same worker first.
            Collections.rotate(segments, job.partition);
            segmentsByInput.add(segments);
        }
        return segmentsByInput;
    }

    /** Makes the finished jobs that {@code isLost} accepts pending again. They run if a later stage still needs them. */
    void discardOutputs(Predicate<Job> isLost) {
        for (Job job : jobs) {
            if (job.outputs.stream().anyMatch(Objects::nonNull) && isLost.test(job)) {
                job.outputs = List.of();
                pendingJobs.add(job);
            }
        }
    }

    /** A stage whose jobs do not exist yet counts as one for each partition. */
    AuditStatus.Progress getProgress(boolean isBackground, int partitionCount) {
        return new AuditStatus.Progress(
                isBackground,
                (int) jobs.stream().filter(job -> job.hasFinishedOnce).count(),
                jobs.isEmpty() ? partitionCount : jobs.size(),
                jobs.stream().mapToLong(job -> job.rowCount).sum());
    }

    /** Each job reads the other inputs again, so it gets at least as much of the first. */
    private int chooseSplitCount(int partition, long targetBytes) {
        long bytesPerJob = Math.max(targetBytes, countBytes(inputs.subList(1, inputs.size()), partition));
        List<Long> sizes = listSegments(inputs.getFirst(), partition).stream()
                .map(AuditJob.Segment::byteCount)
                .toList();
        long totalBytes = sizes.stream().mapToLong(Long::longValue).sum();
        // A segment cannot be divided.
        return Math.clamp(
                Math.round((double) totalBytes / Math.max(bytesPerJob, Collections.max(sizes))), 1, sizes.size());
    }

    private static long countBytes(List<Source> sources, int partition) {
        return sources.stream()
                .flatMap(source -> listSegments(source, partition).stream())
                .mapToLong(AuditJob.Segment::byteCount)
                .sum();
    }

    /** Returns one segment for each job of {@code source}, in the same order whichever attempts have stored them. */
    private static List<AuditJob.Segment> listSegments(Source source, int partition) {
        return source.stage().jobs.stream()
                .map(job -> {
                    AuditMessage.Stored stored = requireNonNull(job.outputs.get(source.fragmentIndex()));
                    return new AuditJob.Segment(
                            requireNonNull(job.worker),
                            stored.outputId(),
                            stored.byteCounts()[partition],
                            stored.checksums().get(partition));
                })
                .toList();
    }
}
