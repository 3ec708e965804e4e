/** The workload {@code big}: segments of 512 MiB on full nodes, from a slow S3 server. */
package dev.tidemark.bench.big;
