/** What a feed of prices and stock into one large collection costs. */
package dev.tidemark.bench.patches;
