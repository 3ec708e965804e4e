/** Converts a collection's rows for a draft, and replays its later writes on the draft's rows. */
package dev.tidemark.engine.replay;
