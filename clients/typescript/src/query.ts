import { create, toBinary } from "@bufbuild/protobuf";
import { base64Encode } from "@bufbuild/protobuf/wire";
import type { ShardRange } from "./consistent.js";
import { QGraphError } from "./errors.js";
import { encodeJson } from "./json.js";
import { checkCount, checkText } from "./keyspace.js";
import type { GraphObject } from "./object.js";
import * as wire from "./wire.js";

/** A value of an indexed field. A Date suits a field of the type "time". */
export type QueryValue = string | number | bigint | boolean | Date | null;

/** A range of an index, of an object's referrers or, without `index` and `refersTo`, of all keys. */
export interface Query {
  /** The name of a declared index. The results are in the order of its fields, and then of their keys. */
  index?: string;
  /** Selects the objects that have a reference to this key, in key order. It needs an index with the one field `*:ref`. */
  refersTo?: string;
  /** The values of the index's first fields. `null` also matches a missing member. */
  equal?: readonly QueryValue[];
  /** Selects the strings that start with it. Like `start` and `end`, it applies to the index's next field, or else to the key. */
  prefix?: string;
  /** The lowest value, also in reverse order. One bound alone selects only values of its JSON type. */
  start?: NonNullable<QueryValue>;
  /** Is above the highest value. */
  end?: NonNullable<QueryValue>;
  /** Omits the values that equal `start`. */
  excludeStart?: boolean;
  /** Adds the values that equal `end`. */
  includeEnd?: boolean;
  /** Returns the highest values first. */
  reverse?: boolean;
  /** The most results to return or to count. Default: no limit. */
  limit?: number;
  /** Continues after an earlier page of this query, which may be from another transaction. */
  cursor?: string;
  /** Leaves `objects` empty. */
  keysOnly?: boolean;
}

export interface Page {
  keys: string[];
  /** Parallel to `keys`, unless the query has `keysOnly`. */
  objects: GraphObject[];
  /** The `cursor` of the next page, which may be empty. It is "" if this page is shorter than `limit`. */
  cursor: string;
}

/** Summarizes the results of a query. */
export interface Totals {
  /** The number of results. */
  count: number;
  /** That of the results whose summed field is a number. Null and other values add nothing. */
  numberCount: number;
  /** The number nearest to `exactSum`, or an infinity beyond the range of numbers. */
  sum: number;
  /** The sum of those numbers as an exact decimal of any size, such as "-12.5". */
  exactSum: string;
}

export function decodeTotals({ count, numberCount, sum }: wire.Totals): Totals {
  return { count: Number(count), numberCount: Number(numberCount), sum: Number(sum), exactSum: sum };
}

export function areTotalsEqual(first: wire.Totals | undefined, second: wire.Totals | undefined): boolean {
  return first?.count === second?.count && first?.numberCount === second?.numberCount && first?.sum === second?.sum;
}

/** Returns the message for the totals of query, with the sum of field. */
export function encodeSum(query: Query, field: string): wire.Query {
  checkText("the field of a sum", field, Infinity);
  if (field === "") throw new QGraphError("invalid", "the field of a sum is empty");
  if (query.limit === 0) throw new QGraphError("invalid", "the query of a sum has a limit; a sum covers the whole range");
  return { ...encodeQuery(query), countsOnly: true, summedField: field };
}

function encodeValue(name: string, value: QueryValue): string {
  if (typeof value === "string") checkText(name, value, Infinity);
  if (value instanceof Date && Number.isNaN(value.getTime())) throw new QGraphError("invalid", `${name} is an invalid Date`);
  return encodeJson(value);
}

function encodeBound(name: string, value: QueryValue | undefined): string {
  if (value === null) throw new QGraphError("invalid", `${name} is null; omit it for no bound, or select null with equal`);
  return value === undefined ? "" : encodeValue(name, value);
}

/** Returns query as a message, which a server checks. A limit of 0 becomes no limit. */
export function encodeQuery(query: Query): wire.Query {
  const { index = "", refersTo = "", equal = [], prefix = "", start, end, limit = Infinity, cursor = "", ...flags } = query;
  const { excludeStart, includeEnd, reverse, keysOnly, ...unknown } = flags;
  for (const name of Object.keys(unknown)) throw new QGraphError("invalid", `the query has the unknown option ${name}`);
  for (const [name, text] of Object.entries({ index, refersTo, prefix, cursor })) checkText(name, text, Infinity);
  if (!Array.isArray(equal)) throw new QGraphError("invalid", `equal is of type ${typeof equal}, expected an array`);
  checkCount("limit", limit);
  return create(wire.QuerySchema, {
    ...{ index, refersTo, prefix, cursor },
    equal: equal.map((value: QueryValue) => encodeValue("equal", value)),
    start: encodeBound("start", start),
    end: encodeBound("end", end),
    limit: Number.isSafeInteger(limit) ? BigInt(limit) : 0n,
    ...{ excludesStart: !!excludeStart, includesEnd: !!includeEnd, isReverse: !!reverse, omitsObjects: !!keysOnly },
  });
}

/** One page of a view. Only a server can refresh its result (V1). */
export interface AnsweredQuery {
  readonly id: string;
  readonly query: wire.Query;
  result: wire.QueryResult;
}

export function getQueryId(query: wire.Query): string {
  return base64Encode(toBinary(wire.QuerySchema, query));
}

export function listRanges(parts: readonly wire.Part[]): ShardRange[] {
  return parts.flatMap(({ shard, ranges }) => ranges.map((range) => ({ shard, range })));
}

/** Takes the refreshed result of each query, and reports whether any has changed. */
export function applyResults(queries: readonly AnsweredQuery[], results: readonly wire.QueryResult[]): boolean {
  let hasChanged = false;
  for (const [index, answered] of queries.entries()) {
    const [{ keys, count, cursor, totals }, next] = [answered.result, results[index]!];
    hasChanged ||= count !== next.count || cursor !== next.cursor || keys.length !== next.keys.length || keys.some((key, at) => key !== next.keys[at]);
    hasChanged ||= !areTotalsEqual(totals, next.totals);
    answered.result = next;
  }
  return hasChanged;
}
