/** A stand-in for S3, spread over the machines of a benchmark. */
package dev.tidemark.bench.s3;
