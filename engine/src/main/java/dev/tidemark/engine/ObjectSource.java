package dev.tidemark.engine;

import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Gives a builder the bytes of the objects that it reads, on the heap or mapped. */
@FunctionalInterface
public interface ObjectSource {
  ByteBuffer read(StoredObject object) throws IOException;

  /** The same, once they have been checked against the object's length and checksum. */
  default ByteBuffer readIntact(StoredObject object) throws IOException {
    return InvalidObjectException.requireIntact(object, read(object));
  }

  /** Opens objects of which little may be read. It may open them side by side. */
  default <T> List<T> openInParts(List<StoredObject> objects, Function<ObjectParts, T> open)
      throws IOException {
    prefetch(objects);
    var opened = new ArrayList<T>();
    for (StoredObject object : objects) {
      opened.add(open.apply(ObjectParts.of(readIntact(object))));
    }
    return opened;
  }

  /** Says that all of these are about to be read, so that they can be fetched side by side. */
  default void prefetch(List<StoredObject> objects) throws IOException {}
}
