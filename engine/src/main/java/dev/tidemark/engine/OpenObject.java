package dev.tidemark.engine;

import java.io.Closeable;

/** A resident object. Its bytes go once it is closed, so no search may still be using it. */
public interface OpenObject extends Closeable {}
