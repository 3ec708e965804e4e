/** One benchmark from many machines. */
package dev.tidemark.bench.machines;
