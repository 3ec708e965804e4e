/** Carries out the trials of the model-based test on real processes, over plain HTTP. */
@NullMarked
package dev.tidemark.tools.model;

import org.jspecify.annotations.NullMarked;
