/** Puts one collection's parts together, and says in which order they act. */
package dev.tidemark.core.planner.runtime;
