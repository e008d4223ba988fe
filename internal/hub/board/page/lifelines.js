// FEMA's eight Community Lifelines, by which many agencies report. Each has some of the built-in kinds.

/** @type {Record<string, string[]>} */
const kindsOf = {
  "Safety and security": ["rescue", "missing", "fire", "explosion", "collapse", "building", "security", "evacuation", "flood", "levee", "landslide", "tornado", "earthquake", "tsunami", "boat"],
  "Food, hydration, shelter": ["food", "shelter", "supplies", "animal"],
  "Health and medical": ["medical", "disease", "death"],
  "Energy": ["power", "fuel"],
  "Communications": ["communications"],
  "Transportation": ["road", "bridge", "tree", "debris", "crash", "sinkhole"],
  "Hazardous materials": ["chemical", "gas"],
  "Water systems": ["water", "sewage"],
};
const otherKinds = "Other kinds";
const lifelineOf = new Map(Object.entries(kindsOf).flatMap(([lifeline, kinds]) => kinds.map((kind) => [kind, lifeline])));

/**
 * Sorts things under the lifelines, in each the most reported first. Kinds that the rules add come last, if there are any.
 * @template Thing
 * @param {Thing[]} things
 * @param {(thing: Thing) => Record<string, number>} reportersOf gives its reporters by their kind
 */
export function byLifeline(things, reportersOf) {
  const sums = new Map([...Object.keys(kindsOf), otherKinds].map((name) => [name, /** @type {Map<Thing, number>} */ (new Map())]));
  for (const thing of things) {
    for (const [kind, reporters] of Object.entries(reportersOf(thing))) {
      const sum = sums.get(lifelineOf.get(kind) ?? otherKinds);
      sum?.set(thing, (sum.get(thing) ?? 0) + reporters);
    }
  }
  return [...sums].filter(([name, sum]) => name !== otherKinds || sum.size > 0)
    .map(([name, sum]) => ({ name, hit: [...sum].map(([thing, reporters]) => ({ thing, reporters })).sort((a, b) => b.reporters - a.reporters) }));
}
