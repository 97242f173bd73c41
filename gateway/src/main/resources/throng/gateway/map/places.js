// The key's named places.

/**
 * By id, each with a `label` that no other has. Of those with one id, the last stands.
 * `unlisted` is how many more the gateway has.
 */
export function placesById({ features, numberMatched }) {
  const newest = new Map(features.map((feature) => [feature.properties.id, feature]));
  const named = Map.groupBy(newest.values(), (feature) => feature.properties.name);
  for (const [id, feature] of newest) {
    const { name } = feature.properties;
    feature.label = named.get(name).length > 1 ? `${name} (${id})` : name;
  }
  return Object.assign(newest, { unlisted: numberMatched - features.length });
}
