/** Where each seal spent its time, worked out from what goes in and out of the planner. */
@NullMarked
package dev.tidemark.coordinator.trace;

import org.jspecify.annotations.NullMarked;
