# OWN-16: An engine that ended in the middle of a call left an uncaught exception

**Found by** CI, where `ProcessEngineTest` failed once.

**How it showed.** A test failed with `Stream closed` from the thread of the test before it, whose engine had been stopped while a large merge was written to it. A node would only have printed that exception, since the engine's end fails its calls anyway.

**Cause.** The writer expected a broken pipe as `JacksonIOException`. Inside a list, Jackson reports it as another of its exceptions.

**Fix.** Any of Jackson's exceptions ends the writer, which closes the engine's input.

**Test.** `ProcessEngineTest.anEngineThatEndsInTheMiddleOfACallLeavesNoUncaughtException`.
