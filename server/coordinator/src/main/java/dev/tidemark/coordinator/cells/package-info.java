/**
 * A cell's heartbeat to the first cell, and the fence that keeps a replaced cell silent.
 *
 * <p>A cell may have been replaced while it was down. So if all its coordinators were down at once,
 * it takes only searches that carry a version until it has heard from the first cell. Only nodes
 * that have kept running answer those. The first cell likewise waits for the leader of any one
 * other, or until you forget or restore them. A new cell's word alone counts only once all the
 * others have heard of it. A cell that learns that it was replaced answers 503: stop it.
 *
 * <p>A cell that keeps running while it is cut off cannot learn this, and goes on acknowledging
 * writes. So {@code forget-cell}, and a restore over a later cell, are refused while it reports to
 * the first cell. If it does not, the first cell's leader tries each of its coordinators:
 *
 * <ul>
 *   <li>The machine refuses the connection, or another cluster's coordinator has the address. That
 *       one is stopped. If it starts again, it waits as above.
 *   <li>The coordinator answers. It is fenced: it acknowledges nothing until its cell has heard
 *       from the first again. One that follows another first cell, as beside a trial copy, is left
 *       alone, and the command is refused.
 *   <li>Silence, as from a machine that is off, paused or cut off. The command is refused.
 * </ul>
 *
 * <p>For machines that are gone, add {@code --assume-stopped} (over HTTP, the body {@code
 * {"assume_stopped": true}}). If they do run, the writes that they acknowledge are lost. A proxy or
 * firewall that rejects connections passes for the machine, so have those between cells drop them.
 *
 * <p>Back up each cell with its own {@code --coordinators} and {@code --store}.
 *
 * <ul>
 *   <li>a later cell: New coordinators with the same {@code --cell} and {@code --join}, and a
 *       worker. The first cell must be up. It refuses unless the old cell is stopped or fenced, or
 *       if another cell has taken one of the backup's names.
 *   <li>the first cell: A new cluster, once the old first cell is stopped and the other cells'
 *       coordinators are up. Then have those {@code --join} it. It gives out no new name until each
 *       cell that it knows of has. Have cells that are newer than the backup join before you let
 *       clients create collections.
 *   <li>every cell: First start new coordinators for each later cell, joined to a new first cell.
 *       Then restore the first cell, and then the others.
 *   <li>a later cell's data alone: New coordinators without {@code --cell} or {@code --join}.
 * </ul>
 *
 * <p>A restore of the first cell has every other cell put in its log that the old one is replaced.
 * It finds them through the backup, the new cluster and each other, at their coordinators'
 * addresses. It is refused while one has no leader in reach, unless that cell is stopped and new
 * coordinators have joined under its name. If the old first cell starts again it stays closed, and
 * once a cell has told it why, it is closed for good. To go back to its data, back it up and
 * restore that.
 *
 * <p>With {@code --assume-stopped}, the restore goes on without the cells that it cannot reach. It
 * tells the rest only if it finds their first cell stopped. The others learn it when they join the
 * new one. A cell that moves also fences the first cell that it leaves.
 *
 * <p>Make a trial copy while the first cell runs, from a machine that reaches its coordinators. The
 * copy then admits none of the live cells until that first cell has stopped, and a cell that has
 * joined the copy cannot join the original. A first cell that the restore cannot reach, or whose
 * backup is from before 0.5.0, counts as replaced: it is closed for good if a cell passes between
 * the two.
 */
package dev.tidemark.coordinator.cells;
