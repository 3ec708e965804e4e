# MEM-12: `bench churn` had no slow load

**Found by** a model that [ran the drills](../headroom.md) for 0.4.0.

**How it showed.** A load that should take 90 s was served in 1.2 s, and every guard passed.

**Cause.** The drill slows the nodes' store. A worker also sends a seal's objects straight to the nodes, and a load takes whichever comes first. Nothing checked that the load was slow.

**Fix.** The fault hook `delivery_loss` drops those deliveries, and the drill sets it with the slow link. A new guard fails if the load took under four fifths of its time. We passed over making `link_mb_s` slow deliveries too, which would have changed every other fault test that uses it.

**Test.** That guard, in a small run of the drill: 2 nodes, 16 shards, 20 searches a second, no idle rows and `drill.load_seconds=20`. Without the hook: `FAILED: the load was as slow as it was meant to be (1.2 s of 20)`. With it the load was served in 20.9 s, older versions were freed 1.0 s later, and all 14 guards passed. `NodeProcessTest.theFaultHookLosesADeliverySoThatItsLoadGoesToTheStore` tests the hook.

**Cost.** None.

**At its own size,** on a shared machine of 32 cores, the load was served in 98.3 s on nodes that were 86% full, and all 14 guards passed. There, with loads of about 100, `roll --scale 0.02` passed all 12 at 87%. `swap` passed 13 of 14 at 84%: every index was swapped in 45 s, but the search p99 was 371 ms against 50. It was not run again on a quiet machine.

**Not shown.** `bad-store` hangs loads at the store, and deliveries may spare some of them in the same way.
