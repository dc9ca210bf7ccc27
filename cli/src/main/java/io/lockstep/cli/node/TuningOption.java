package io.lockstep.cli.node;

import io.lockstep.runtime.TuningConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Lets a test shrink a node's internal batch sizes. It is hidden because it only makes a deployment slower. */
public final class TuningOption {
    @Option(names = "--tuning-seed", hidden = true)
    private @Nullable Long seed;

    TuningConfig toConfig() {
        return seed == null ? TuningConfig.DEFAULT : TuningConfig.fromSeed(seed);
    }
}
