/** Whether a write may be saved now, must wait, or is refused. */
package dev.tidemark.core.planner.credit;
