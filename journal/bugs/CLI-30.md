# The archive lacked two clients that its manual installs

**Found by** a model that tested the operator's tools.

**How it showed.** The archive's own docs say `pip install ./clients/python`, and `npm pack` in `clients/typescript`. It had neither folder.

**Cause.** The archive takes what its pages link to, and these are named only in commands.

**Fix.** It has both.

**Test.** `deploy/check-release` looks in the archive for each client that the docs name. Without the fix it printed "The docs install clients/typescript, which the archive lacks."

**Cost.** None.
