/** How a collection gets from one version to the next, and what happens when a load fails. */
package dev.tidemark.core.planner.promotion;
