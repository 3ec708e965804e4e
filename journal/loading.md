> Partly overtaken by [Small objects on the heap](small-objects.md): an object of up to 64 KB has no file.

# Lanes, and telling a hung load from a slow one

Three things must hold on one link: a seal does not wait behind a large load, staged loads are not
starved by seals, and one collection's trouble does not reach another. These options were compared by
reasoning, and only the last was built.

| option | why not, or why |
| --- | --- |
| One queue by priority | Seals starve staged loads, and a seal still waits for a slot that a 512 MB load holds. |
| Three lanes: small, large and needed, large and staged | An index rebuild is thousands of small staged objects, which would queue in front of seals. |
| **Four lanes, by size and by whether a slice needs the object** | A staged seal changes lane when it enters next. |

Taking turns within a lane was not enough: one collection's hung loads could hold every slot for the
length of their timeout. A collection with nothing running in a lane may now use a spare slot.

## The stall rule was wrong at first

The first rule judged each load alone: no byte for 2 s, abort and retry. It passed the simulator. On
real processes the `churn` workload then never finished. On a link of 0.22 MB/s, 32 loads took turns of
64 KB, so each waited over 5 s for its next bytes, was aborted and began again from nothing, while
the link was full the whole time. Even a 373-byte object took over 31 s.

Never aborting while any other load gets bytes fails the other way: a busy node always has such a
load, so a hung one would hang for ever. Now only a load that has run for half a second and is still
getting bytes shows that the link is busy, which quick seals never do, and it slows the others' clocks
to a sixth without stopping them.

## Freeing

An object that is wanted again during its free finishes the free and is loaded anew. Taking it back
would be quicker, but nobody knows what state a failed free has left it in.

A free also deletes the cached file, so the cache needs no eviction policy or size of its own. Almost
everything that is freed has been replaced for good. The price is that a copy which moves away and
back is fetched again.

## How many at once

With each request to the store slow, replacing 64 shards took 2.5 to 4 times the slowest load, since a lane ran only 12.

| option | the replacement, over its slowest load | a 90 s seal on a full link, with another behind it |
| --- | --- | --- |
| fixed slots | 2.5 to 4 | 99.3 s |
| up to 256 MiB at once while loads are slow ("Bound a lane by bytes while its loads are slow") | 1.1 | 113 s |
| try four times as many, and keep them if they run at 0.6 of the first's speed | not run | 130 s |
| try twice as many, then four times, keep them at 0.8, and call the rest off | 1.1 | 100.3 s |
| **the same, but let the rest finish** | 1.1 | 99.3 s |

The first column is from real processes, and the second from `ChurnTest`. Bytes were the wrong bound: on a full link every further load delays the oldest, however small it is. At 0.6 a staged lane took the link from the lane of next, because the slowdown was spread over both. Calling loads off threw their bytes away. Left to finish, a try costs one round at twice the width, and the lanes share what it finds until the slow loads have ended.
