# UPGRADE-3: `restart --wait` did not bound a command that hung

**Found by** a model that tested upgrades and restarts.

**How it showed.** With `--wait 3` and a command that slept, `restart` was still waiting after 40 s.

**Cause.** A step's time was counted only from the command's end.

**Fix.** The command and the wait for its process share one deadline. A command that is given up gets SIGTERM, with its children.

**Cost.** A slow command now counts against `--wait`.

**Test.** `RestartCommandTest` failed without the deadline.
