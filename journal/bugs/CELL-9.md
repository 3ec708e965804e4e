# Dropped names count towards the limit for good (open)

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** A service with cells takes no new name once it has given out 100,000, dropped ones too. Also, with short epochs a healthy node may close connections that write to another cell.

**Cause.** A name keeps its home after a drop, so that one catalog gives out all its versions. The second part was not traced.

**Fix.** None was tried. Freeing a name needs its cell to say that no create is on its way, and to pass on its floor.

**Test.** `RegistrarTest.aDroppedNameDoesNotCountTowardsTheLimit` is expected to fail. The second part has no test.

**Cost.** None.
