/** Tests that are expected to fail. */
@NullMarked
package dev.tidemark.known;

import org.jspecify.annotations.NullMarked;
