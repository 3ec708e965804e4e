package dev.tidemark.node.load;

import dev.tidemark.engine.Slice;
import dev.tidemark.engine.tail.TailParts;

/** A snapshot as its engine has it open. */
public sealed interface View {
  /** Of the built-in engine. */
  record InProcess(Slice slice, TailParts tail) implements View {}

  /** What another process knows it by. */
  record Named(String name) implements View {}
}
