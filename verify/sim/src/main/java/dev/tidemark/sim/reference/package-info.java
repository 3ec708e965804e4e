/**
 * The model-based test: a reference model of one collection, a generator of concurrent calls, and a
 * checker that looks for an order in which the model gives every reply that was got. It is written
 * from the docs, and uses none of the product's code. Two drivers carry its calls out, one in the
 * simulator and one on real processes.
 */
@NullMarked
package dev.tidemark.sim.reference;

import org.jspecify.annotations.NullMarked;
