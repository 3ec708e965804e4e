/** Cuts rows into segments, measures them, and checks those that a pipeline has built. */
package dev.tidemark.engine.build;
