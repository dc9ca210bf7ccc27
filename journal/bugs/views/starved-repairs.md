# Long rebuilds delayed the repair of a failed index

**Found by** a review of `BuildAdmission`, and reproduced by `LargeCatalogTest.longRebuildsDoNotDelayARepair`.

**Symptom.** While four `REFRESH` statements ran, or any eight dataflows scanned, an index whose replicas had all failed was not rebuilt.

**Cause.** Every rebuild counted against the four automatic ones, and a repair waited for a scan slot like any other build.

**Fix.** Only rebuilds of an index without a healthy dataflow count as repairs, and two further scan slots are reserved for them.

**Cost.** Up to ten scans at a time instead of eight.
