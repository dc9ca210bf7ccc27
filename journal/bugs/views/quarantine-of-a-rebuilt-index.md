# A rebuilt index was quarantined again

**Found by** `FeatureSimulationTest` with small memory, in 1 of 2,000 fresh seeds. Seed 3301551 replays it on commit 87352179.

**Symptom.** A `REFRESH` had no response two minutes after the last fault. The first suspects were the small memory and the
[wait for earlier generations](../../design/large-definitions.md#repeated-rebuilds). Both were wrong.

**Cause.** The only projector node had crashed five times during its starts, so the [crash loop guard](crash-loops.md) quarantined five indexes for 5 s.
They were rebuilt. An index is cleared 3 s after its last replica has caught up, but the replaced generation stays for 10 s, and never catches up because it
is quarantined. A sixth crash in that time was blamed on all five indexes. They were quarantined for 20 s and then admitted one at a time, each
for up to 30 s, of which its own replaced generation again took 10 s. The refreshed view was the fifth.

**Fix.** The guard ignores a retired dataflow that it keeps in quarantine.

**On real processes.** A projector node was killed six times, and once more 6 s after its view was readable again. The view then took 42 s to show a new row.
With the fix it is not quarantined again.

**Cost.** A node that restarts between 3 and 10 s after the rebuild runs the retired generation until the controller removes it. If that has a fatal input, the node can crash again.

**What remains.** Indexes that really were catching up at three crashes still return one at a time. That is how the guard finds the fatal one.

**Test.** `QuarantineSimulationTest`.
