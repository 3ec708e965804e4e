# SHOW-11: the demo counted refused searches without saying why

**Found by** a model that ran the demo of 0.5.0.

**Cause.** The demo threw away the run's messages, and its count also took in searches that it had shed itself.

**Fix.** It prints a sample of the refusals with their messages, under the step in which they happen. Its summary counts them by error code, and lists those that it never sent apart.

**Test.** `DemoTest`.
