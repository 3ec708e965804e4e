# One codec, which two releases can share

## The problem

Release 0.5.0 had two codecs. `Positional` wrote a record's components in order, for searches and small writes, and refused a record with one component more. So any change of a message was a full stop. Jackson's CBOR, for the log and all other messages, could gain fields, but [had been too slow](the-hops-of-a-small-seal.md) for the busy ones. The log now becomes busy too, with rows inside its records.

We wanted one tagged codec on a well-kept library, for which adding a field stays an edit of one Java record.

## The candidates

Each cell is **µs of CPU / KB of garbage / bytes** to write one value and read it back. The last column is the CPU time of the first four values in a new JVM.

| codec | a shard's search | its reply, with 1,500 bytes of hits | a report of 4 collections | 60 writes of 97 bytes | first use, ms |
| --- | --- | --- | --- | --- | --- |
| `Positional`, not extensible | 0.8 / 2.1 / 195 | 0.6 / 3.8 / 1,585 | 3.5 / 7.2 / 934 | 13 / 40 / 10,512 | 288 |
| CBOR as in 0.5.0 | 3.1 / 4.3 / 175 | 2.2 / 6.4 / 1,596 | 14.5 / 17.6 / 1,349 | 43 / 76 / 10,722 | 235 |
| CBOR without empty fields | 3.4 / 4.9 / 178 | 2.3 / 6.5 / 1,599 | 12.4 / 17.4 / 889 | 47 / 84 / 11,010 | 224 |
| the same, with one-letter tags | 3.4 / 4.8 / 98 | 2.2 / 6.5 / 1,557 | 10.7 / 16.9 / 429 | 46 / 80 / 8,894 | 149 |
| Kryo 5.7.1, at its defaults, not tagged | 2.4 / 2.2 / 202 | 1.1 / 4.1 / 1,578 | 7.0 / 6.8 / 398 | 25 / 35 / 7,700 | 139 |
| Apache Fory 1.7.8, compatible mode | 0.7 / 1.5 / 503 | 0.5 / 3.6 / 1,692 | 2.4 / 4.0 / 1,023 | 6 / 25 / 8,894 | 1,610 |
| protobuf-java over records, prototype | 0.6 / 2.0 / 72 | 0.5 / 3.9 / 1,540 | 2.7 / 6.9 / 273 | 13 / 41 / 8,084 | 136 |
| **the same, finished: `RecordCodec`** | 1.0 / 2.4 / 83 | 0.7 / 4.3 / 1,544 | 3.5 / 6.7 / 291 | 20 / 42 / 8,086 | 342 |

These are a thread's CPU time, the best of 14 rounds, with a node's compiler flags. The machine was busy, and repeats differed by up to half, so only the large gaps mean anything. The program is in commit `21bccde5`. It later gained the last row, and a default for missing lists, without which the two tuned CBORs did not read. CBOR with records as arrays threw at its first use, and was not pursued.

## The choice

**Protocol Buffers' wire format, bound to records by reflection.** The library does tags, varints, buffers and skipping. Ours is the mapping from Java's types, written once, in about twice `Positional`'s lines. It has the fewest bytes for most messages, and half to a quarter of CBOR's CPU. The format is specified and will not change, which matters for a log that every later release must open.

- **Fory** was the fastest, by 0.2 µs a write. But it generates code at first use, which took 1.6 s for these few types and would fall on a new leader's first messages. It also sends its types' descriptions with each message.
- **Short tags for CBOR** were our first guess, since they needed no new library. They saved bytes and no time.
- **Generated protobuf classes** were not measured. They need a second schema, and a mapping for each of about 300 records.

The finished codec is slower than its prototype, which had no sealed types, nulls, shared records or checks of wire types. We did not find out which of those costs most. At 60,000 writes a second, one hop takes 2% of a core.

Records are groups, not length-prefixed messages, so a value is written in one pass and a snapshot streams. A subtype's number is a hash of its name, so there is no registry to keep, and two branches that each add one merge.

## On a cluster

`bench tidewell --scale 0.02 --load 3 --seed 1 --warmup 45 --seconds 30` ran by turns on `231aca4c` and `7455e3db`, on a quiet machine of 32 AMD EPYC cores. Every guard passed.

| | before | after |
| --- | --- | --- |
| searches per CPU-second | 580, 586, 590 | 586, 574, 578 |
| the nodes' cores | 2.19, 2.07, 2.09 | 2.08, 2.11, 2.12 |

The median is 1.4% worse, and the limit was 5%.

## What is still CBOR

Formats 1 to 4 are read by `CborFormats`, by the components' names. Hellos stay CBOR, so that 0.5.0 and its successors can tell why they refuse each other. So do users' JSON values inside messages, and the digest that is a pipeline's default key, which must not change.
