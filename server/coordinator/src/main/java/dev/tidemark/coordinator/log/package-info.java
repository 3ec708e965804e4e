/**
 * The replicated log: Apache Ratis, behind the gate and on the cluster's own network.
 *
 * <p>The leader hands over to a follower that has been clearly better for 1.5 s, and logs why. That
 * is so in two cases:
 *
 * <ul>
 *   <li>The leader's syncs take 40 ms or more, and those of a majority are four times quicker.
 *   <li>The leader lacks a tenth of the nodes, or of the workers, that the follower reaches.
 * </ul>
 *
 * <p>Each time that a member gives way again soon after, it waits twice as long.
 */
package dev.tidemark.coordinator.log;
