/** Forms of a row's values that can be read, measured or changed without copying them all. */
package dev.tidemark.engine.values;
