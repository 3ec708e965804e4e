/** What the planner knows before it decides anything: the catalog, the nodes and their reports. */
package dev.tidemark.core.planner.state;
