# Failures that showed only on a busy machine

Each failed once. The first four passed when they were run again, and rerunning under general load showed nothing. What worked was to guess which one thread or process had been starved, and to pin only that one to a core with 25 to 40 busy loops.

## A paused node read its requests

`RecreatedCollectionTest` paused a node, sent it 12 writes, and found only 9 in its sockets. Linux gives SIGSTOP to one thread, and the others run until that one gets a core. A starved echo server in Java answered after `kill -s STOP` had returned in 22 of 100 tries. With the node's first thread starved, the test found 0 of 12.

`LocalProcess.pause` now returns once `/proc` shows every thread stopped. That also makes each copy of a paused process's disk a consistent one.

## The gate seemed to let a replaced member back in

A script replaced a member, saved a write, put the other two disks back, and started the old member. Once the gate opened. In that run the old member stayed alive and the new one did not, which is the reverse of every other run.

Our first guess was that the new member had failed to start, but the gate holds then too. The script did not look at `replace-member`'s exit code. That command gave the coordinators one second to answer, which included its own JVM's first use of the network. With the command starved, it said that no coordinator answers, and the run ended as the failed one had: the gate open, the old member alive and the new one dead. No member had been replaced, so the script had rolled back every disk that held the write. The failed run's process logs were not kept, so the match of these signs is all the evidence.

An operator's command now waits 5 s for a member. It is that much slower when one is silent.

## A forced group had no leader

`CoordinatorGroupTest` ran the same command with `--force`, and also dropped its exit code. A group that was never forced has no leader, which is what the test saw for a minute. Its logs were not kept, so this is inferred. The test now requires the command to succeed.

## A settled cluster refused chaos's audit

The history showed 60 searches a second on a DuckDB collection, with a median of 1.7 to 3.3 s for 100 s on end, with faults and without. The nodes refused up to half as `overloaded`, as they should, and three were the audit's. Chaos offers its load however slowly that is served, so the rule asserted a speed.

The visits now end before an audit, and go on after it. Any refusal of an audit is still a breach, `overloaded` too, so a node that leaked its places would be caught. To excuse that code would have hidden such a leak.

## A search at its limits ran out of time

`LimitsOnAnyNodesTest` failed in one of two runs, on a machine with four times more work than cores. Its deepest page by four long keywords timed out for three minutes on end. This one did show again under general load, in all of three runs.

A search may run for 10 s, whatever its `timeout_ms`, and this one takes its steps one after another. The tests' servers lack the optimising compiler, and on three nodes it then took 8 to 11 s of CPU time. So the test asserted a speed.

Its nodes now have that compiler, as real ones do. The rows, searches, heaps and checks are the same. With both forms side by side on three busy cores, the earlier one had five timeouts, and the new one none: it took 6.5 s at first, and in other runs 3 to 5 s once warm. A machine that stays about three times slower than that would still fail it.

`SearchLimitsTest` had not failed, but it sends each search only once, and its query of 64 words took up to 8.4 s. Its nodes have that compiler too. Side by side, that query took 3.8 to 8.4 s without it and 1.8 to 5.6 s with it. The nodes' peak was 317 MiB, of the 906 that the test allows.

## A new test of long rows needed room and speed

`LongRowsTest` failed twice, in two ways. On the shared cluster, whose nodes have 64 MiB, a patch of its row of 10 MB got `no_room`. On an empty one, its search gave up after 5 s. By hand, on the same busy machine, all eleven patches were served after 8 s, so nothing hung. The test now has roomy nodes of its own, and waits until the last patch is in service before it searches. Its checks are the same.

## A leader never read its bad page file

`PagedSnapshotsTest.aLeaderSendsNoBadPageFile` failed in one of nine runs: nothing was lost, but the leader had no warning. Its log shows no failed read, so the damage had gone before the transfer. The set-up allowed that in two ways, and the log does not say which it was. It waited for any page file, so a snapshot that was already drafted could replace a small one. And `useSnapshot` harms a snapshot's successor too, which shares its files, so a second flip mended the first. The test now waits for a snapshot of all its lines, and flips only a sound file.

## Where the test of a store's outage spends its time

A case of `TailOutageTest.aBackupHasThemAndPastTheBoundWritersWaitForTheStore` takes 70 s in CI, and we suspected that each search indexed the write buffer again. It does not. In one case the worker took 78 s of CPU time and the node 29 s, of which its three threads for large searches took 6 s. Just before copies had the buffer, the same test took 92 to 98 s a case on a busy machine.

Its 16 MiB are hexadecimal codes, which are cut at every digit and joined again, and the tests' servers lack the optimising compiler. While the store fails, each of thirteen flushes builds its segment before it fails to upload it, for up to 12 s of CPU time. Once the store is back, flushes and compactions follow. In CI, 34 s passed from then to the cluster's end.

With nine tests at once on twelve shared cores, that flush missed its three minutes. At that load, leaders also lost their majority for over a second. So the other case timed out before its first large row, and one restore of `PagedTailsTest` ended with "the restore may not have committed". No limit was changed.
