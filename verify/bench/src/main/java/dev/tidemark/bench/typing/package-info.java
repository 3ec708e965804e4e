/** One client's searches of a large catalogue, kind by kind, beside writes. */
package dev.tidemark.bench.typing;
