/** The log's files as Ratis 3.3.0 lays them out, and how a member checks them before it starts. */
package dev.tidemark.coordinator.log.files;
