# LOG-14: a restore whose entry was torn was reported as done

**Found by** a model that tested the fix of [LOG-3](LOG-3.md), on real processes. No release had it.

**How it showed.** A lone coordinator was killed while it wrote a restore's entry. `restore` tried again, printed "Restored 6 collections", and had restored none. A second run was refused.

**Cause.** The first fix of LOG-3 recorded a break for the torn entry. That raised the catalog's counters past the restore's base, which was how a restore was known to have happened.

**Fix.** An entry that was cut short causes no break.

**Test.** `OpeningTest.aLoneMemberCutsATornEntryAndGoesOnInTheSameHistory`. With the first fix: `[a break] expected: 0L but was: 1799356582320L`.

**Cost.** None. A cluster that has had a real break still takes no restore, as it may have had collections: see [LOG-18](LOG-18.md).
