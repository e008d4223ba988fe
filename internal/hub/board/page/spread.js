// Keeps pins from covering each other or a missing cloudlet, as those at one spot would at any zoom.

// A pin's width in pixels.
const apart = 24;
// How far a pin looks for room, in half widths, before it stays where it is.
const mostRings = 24;

/**
 * Gives each point the nearest free position, so the first stay where they are.
 * @param {L.Point[]} points
 * @param {L.Point[]} fixed marks that no pin may cover
 * @param {L.Bounds} frame what is in view; a point inside it is not moved out
 * @param {L.Bounds[]} controls
 */
export function spread(points, fixed, frame, controls) {
  const taken = [...fixed];
  const margin = L.point(apart / 2, apart / 2);
  /** @param {L.Point} at */
  const free = (at) => {
    const box = L.bounds(at.subtract(margin), at.add(margin));
    return frame.contains(box) && !controls.some((c) => c.overlaps(box)) && taken.every((other) => other.distanceTo(at) > apart - 1);
  };
  return points.map((point) => {
    const at = (frame.contains(point) && nearest(point, free)) || point;
    taken.push(at);
    return at;
  });
}

/**
 * @param {L.Point} point
 * @param {(at: L.Point) => boolean} free
 */
function nearest(point, free) {
  for (let ring = 0; ring <= mostRings; ring++) {
    const radius = (ring * apart) / 2;
    for (let turn = 0, turns = Math.max(1, 6 * ring); turn < turns; turn++) {
      const angle = (2 * Math.PI * turn) / turns;
      const at = point.add([radius * Math.cos(angle), radius * Math.sin(angle)]);
      if (free(at)) return at;
    }
  }
  return undefined;
}
