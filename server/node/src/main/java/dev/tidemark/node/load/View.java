package dev.tidemark.node.load;

import dev.tidemark.engine.Searchable;
import dev.tidemark.engine.WriteBuffer;
import dev.tidemark.engine.tail.BuiltTail;
import dev.tidemark.engine.tail.TailParts;

/** A snapshot as its engine has it open. */
public sealed interface View {
  /** Of the engine in the node's process. */
  sealed interface InProcess extends View {
    Searchable at(long length);
  }

  /**
   * A base.
   *
   * @param overtaken the segments of the tail entries that its seals have overtaken
   */
  record Segments(BuiltTail.Base base, TailParts overtaken) implements InProcess {
    @Override
    public Searchable at(long length) {
      return base.slice();
    }
  }

  /**
   * The buffer on top of a base.
   *
   * @param light whether a line is sure to be quick, whichever row it names
   */
  record Buffered(WriteBuffer buffer, boolean light) implements InProcess {
    @Override
    public Searchable at(long length) {
      return buffer.at(length);
    }
  }

  /** What another process knows it by. */
  record Named(String name) implements View {}
}
