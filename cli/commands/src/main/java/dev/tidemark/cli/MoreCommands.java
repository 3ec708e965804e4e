package dev.tidemark.cli;

import java.util.List;

/**
 * The tools for checking, from jars that only some processes have, found by {@link
 * java.util.ServiceLoader}.
 */
public interface MoreCommands {
  /** Classes with picocli's annotations, in the order that help lists them. */
  List<Class<?>> commands();
}
