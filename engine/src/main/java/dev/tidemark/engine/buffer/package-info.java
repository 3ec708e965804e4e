/** The writer's side of a write buffer: what a tail has made of each id, at every length. */
package dev.tidemark.engine.buffer;
