package dev.tidemark.engine;

import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Gives a builder the bytes of the objects that it reads, on the heap or mapped. */
@FunctionalInterface
public interface ObjectSource {
  ByteBuffer read(StoredObject object) throws IOException;
}
