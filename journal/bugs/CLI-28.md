# An upgrade by the manual ran a mixture of two releases

**Found by** a model that tested the operator's tools.

**How it showed.** 0.5.0 was unpacked into the folder of 0.4.0, by the manual's one way to install. `--version` said 0.5.0. The coordinator ran on the data directory with jars of both, and the worker and the node ended with `NoSuchMethodError`.

**Cause.** Jars have versions in their names, so both sets stayed in `lib`, and the class path takes them in the directory's order. Earlier releases have the same fault.

**Fix.** The launcher refuses a `lib` with two releases, and names the cure. The manual installs into an empty folder. These were weighed:

| | verdict |
| --- | --- |
| A folder for each release's jars | It would break what the manual promised: a jar of your own in `lib`, and starting Java with `lib/*`. |
| Leave stale jars off the class path | They can be told from a user's jars only by guessing from names. |
| Refuse | Chosen. It comes before any process touches data. |

**Test.** `deploy/check-release` adds a jar of another release. Without the fix it printed "A release runs with the jars of the one that it was unpacked over."

**Cost.** One more step for whoever unpacks over an old release.
