/**
 * What a feed of prices and stock into one large collection costs.
 *
 * <p>{@code tidemark bench patches} loads the same 5 million products with two copies, and patches
 * their price or stock in batches of 100. Half of the patches go to a few busy rows. It reports all
 * servers' CPU for a patch, and the time until every node answers with it. It also compares the
 * searches' CPU beside the feed with that before any patch. Each of those filters on both patched
 * fields and sorts by price.
 *
 * <p>Every hit's values are compared with the benchmark's own record at the answer's {@code
 * through}. So are the total, the facets and the order of three answers a second.
 */
package dev.tidemark.bench.patches;
