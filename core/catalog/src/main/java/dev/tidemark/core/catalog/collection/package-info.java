/** All that is durable about one collection, as immutable values. */
package dev.tidemark.core.catalog.collection;
