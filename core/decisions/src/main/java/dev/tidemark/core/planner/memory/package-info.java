/**
 * Who gets the nodes' memory. {@code docs/memory.md} argues why a version can always turn, and
 * {@code verify/spec/memory.pml} checks that. Read it in this order:
 *
 * <ol>
 *   <li>{@code Claim}: the three kinds of claim.
 *   <li>{@code Ledger}: one node's two lines, and its sum of each replica's {@code Share}. It alone
 *       says whether a claim fits. What does not is a {@code Shortage} on its {@code Waitlist}.
 *   <li>The three that ask it, for one collection: {@code WriteAdmission} before a write is saved,
 *       {@code Reservations} before a saved change is loaded, and {@code ReplicaAdmission} before a
 *       copy is.
 *   <li>{@code Accounts}, which books the result, with the bytes that {@code Footprint} adds up.
 * </ol>
 */
package dev.tidemark.core.planner.memory;
