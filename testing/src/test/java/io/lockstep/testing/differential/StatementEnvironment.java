package io.lockstep.testing.differential;

import io.lockstep.runtime.TuningConfig;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;

/**
 * What the seeds of one test share.
 *
 * @param tuning the batch sizes of the nodes of {@code cluster}
 * @param isConcurrent whether several seeds run at a time
 */
record StatementEnvironment(
        TestCluster cluster,
        TestPostgres postgres,
        TuningConfig tuning,
        boolean isConcurrent,
        ComparisonCounts counts) {}
