/**
 * When on-demand collections sleep and wake. Start at {@code Wakes}. What a sleeper does meanwhile
 * is in {@code runtime.Unloaded}, and the room that is kept for it in {@code memory.WakeRoom}.
 */
package dev.tidemark.core.planner.residency;
