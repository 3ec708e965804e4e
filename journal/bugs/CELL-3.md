# A replaced member took its cell out of the service

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** A member was started with the flags that `replace-member` printed. Once it led, its cell stopped reporting while status was clean, and `forget-cell` wrote the running cell off.

**Cause.** The flags lacked `--cell` and `--join`, and nothing compared a member's flags with its catalog.

**Fix.** The command asks a survivor for those flags. A member whose catalog names another cell stops, and says which flags it needs. A wrong `--join` would do the same harm, so a leader that cannot report warns in status, and `forget-cell` first asks the cell itself, through its nodes.

**Test.** `CellCuresTest.aNewMemberIsToldItsCellsFlagsAndStopsWithoutThem`. Without the check of its flags, the member did not stop.

**Cost.** `forget-cell` may wait a few seconds for a silent cell. A member that 0.4.0 ran without the flags stops on upgrade until it has them.
