/** Refuses a caller's number outside its range, by the name of its parameter. */

const RANGES = {
  timeout: { description: "a number from 0 to Infinity", includes: (value: number) => value >= 0 },
  duration: {
    description: "a finite number above 0",
    includes: (value: number) => value > 0 && value < Infinity,
  },
  count: {
    description: "an integer from 0 to 2^53 - 1",
    includes: (value: number) => Number.isSafeInteger(value) && value >= 0,
  },
  bound: {
    description: "an integer from 0 to 2^53 - 1, or Infinity",
    includes: (value: number) => value === Infinity || (Number.isSafeInteger(value) && value >= 0),
  },
  integer: { description: "an integer of at most 53 bits, or a bigint", includes: Number.isSafeInteger },
};

/** Throws a `RangeError` unless each of `values` is in `range`, or absent. */
export function checkRange(range: keyof typeof RANGES, values: Record<string, number | undefined>): void {
  const { description, includes } = RANGES[range];
  for (const [name, value] of Object.entries(values))
    if (value !== undefined && !(typeof value === "number" && includes(value)))
      throw new RangeError(`${name}: expected ${description}, got the ${typeof value} ${value}`);
}
