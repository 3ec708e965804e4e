# At the upgrade, an old claim made a bare mount point the cluster's store

**Found by** a model that tested the fixes to the store, cells and tokens.

**How it showed.** A worker of 0.4.0 had once started before the volume was mounted, and the volume was late again at the upgrade. The mount point was marked, and 600 acknowledged rows vanished under the mount.

**Cause.** The fix of [STORE-1](STORE-1.md) took a claim for proof of an unmarked cluster's store, and 0.4.0 left its claim wherever it started.

**Fix.** The place must have one of the files that the catalog uses.

**Test.** `StoreClaimTest.aClusterOfAnEarlierReleaseMarksOnlyTheStoreThatHasItsFiles`, whose mount point has such a claim.

**New clusters.** One that used no file yet still marked a mount point, and its files were then under the mount. A worker now marks no directory at or below a mount point that `/etc/fstab` declares and the kernel does not list (`Mounts`). The refusal of a volume that was mounted late says where the files are. `StoreClaimTest.aNewClusterMarksNoMountPointWhoseVolumeIsDeclaredAndMissing` fails without that. It and `MountsTest` use tables of their own, and no test mounts a real volume.

| also weighed | why not |
| --- | --- |
| Mark a directory only if somebody has made its folder `stores/`. | It was built, in the commit "Have a new cluster mark only a directory that was prepared", and covers every kind of mount. But it stops each first start by hand on an empty directory, which 0.6.0's manual allows, to prevent a fault that destroys no file and shows at the mount. |
| Only stop creating a directory that is missing. | The mount point itself is there. |
| A flag on the first worker | It stays in the unit file, and so is there at the start that goes wrong. |

**What it leaves.** A mount that `/etc/fstab` does not declare, such as a systemd unit's or one by hand, cannot be told from an empty directory. The manual says so.

**Cost.** Two small files are read, once in a cluster's life.
