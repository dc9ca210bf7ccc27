# A warning of the JVM kept a node from starting

**Found by** an independent model tester of the operator's tools, when four nodes restarted together.

**Symptom.** `lockstep node` exited with "Could not find or load main class [0.002s][warning][perf,memops]".

**Cause.** The launcher reads a node's JVM options from the standard output of a first JVM, which writes its warnings there too.

**Fix.** That JVM logs to standard error. There is no cost.

**Test.** `LauncherIT.jvmLogLinesDoNotBecomeOptionsOfANode`.
