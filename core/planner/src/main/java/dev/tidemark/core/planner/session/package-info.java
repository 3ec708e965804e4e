/** The conversation with each query node: what it is told, and which of its reports count. */
package dev.tidemark.core.planner.session;
