package dev.tidemark.engine;

import java.io.Closeable;

/** A resident object. Closing it frees its memory at once, so no search may still be using it. */
public interface OpenObject extends Closeable {}
