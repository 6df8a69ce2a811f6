import { QGraphError } from "./errors.js";

/** A parsed JSON value with its text. */
interface SourceNode {
  readonly text: string;
  readonly value: unknown;
  /** The members of an object by name, or the elements of an array by index. */
  readonly children?: Map<string, SourceNode>;
}

export const tokenPattern = /"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]|[^\s,:[\]{}"]+/g;

function isContainer(value: unknown): value is object {
  const { isRawJSON } = JSON as { isRawJSON?: (value: unknown) => boolean }; // since Node.js 21
  return typeof value === "object" && value !== null && !isRawJSON?.(value);
}

function parseScalar(text: string): unknown {
  const value: unknown = JSON.parse(text);
  return /^-?\d+$/.test(text) && !Number.isSafeInteger(value) ? BigInt(text) : value;
}

/** JSON.parse in Node.js 20 does not report the text of a number. Each container's node is added to nodes. */
function parseSource(text: string, nodes: Map<unknown, SourceNode>): SourceNode {
  JSON.parse(text); // throws the SyntaxError, so that the tokens below are well formed
  const tokens = text.matchAll(tokenPattern);
  const readToken = () => tokens.next().value!;
  const parseNode = (first: RegExpExecArray): SourceNode => {
    const isArray = first[0] === "[";
    if (!isArray && first[0] !== "{") return { text: first[0], value: parseScalar(first[0]) };
    const children = new Map<string, SourceNode>();
    let token = readToken();
    for (; token[0] !== "]" && token[0] !== "}"; token = readToken()) {
      if (isArray) children.set(String(children.size), parseNode(token));
      else children.set(JSON.parse(token[0]) as string, parseNode(readToken()));
    }
    const entries = [...children].map(([name, child]) => [name, child.value] as const);
    const value = isArray ? entries.map(([, element]) => element) : Object.fromEntries(entries);
    const node = { text: text.slice(first.index, token.index + 1), value, children };
    nodes.set(value, node);
    return node;
  };
  return parseNode(readToken());
}

/** Throws for the values that JSON.stringify would replace with `null` or `{}`. */
function checkEncodable(value: unknown): void {
  const isNonFinite = typeof value === "number" && !Number.isFinite(value);
  if (isNonFinite || value instanceof Map || value instanceof Set || value instanceof Promise) {
    throw new TypeError(`JSON cannot represent ${String(value)}`);
  }
}

/** Encodes values, and reuses the text of each part that still equals its source node. */
class Encoder {
  /** The containers in the encoded documents, as they were before any toJSON. */
  readonly visitedContainers = new Set<unknown>();
  readonly #ancestors = new Set<object>();

  constructor(readonly nodes = new Map<unknown, SourceNode>()) {}

  encodeDocument(value: unknown, source?: SourceNode): string {
    try {
      const text = this.#encodeValue("", value, source);
      if (text === undefined) throw new TypeError(`JSON cannot represent a value of type ${typeof value}`);
      return text;
    } catch (cause) {
      throw new QGraphError("invalid", `cannot encode the value as JSON: ${String(cause)}`, { cause });
    }
  }

  /** source is the node that was at the value's path. A container that has moved brings its own. */
  #encodeValue(name: string, value: unknown, source: SourceNode | undefined): string | undefined {
    if (source && !source.children && Object.is(value, source.value)) return source.text;
    if (isContainer(value)) this.visitedContainers.add(value);
    const toJson = (value as { toJSON?: unknown } | null | undefined)?.toJSON;
    if (typeof toJson === "function") value = toJson.call(value, name);
    if (value instanceof Number || value instanceof String || value instanceof Boolean) value = value.valueOf();
    checkEncodable(value);
    if (!isContainer(value)) return typeof value === "bigint" ? String(value) : JSON.stringify(value);
    if (this.#ancestors.has(value)) throw new TypeError(`member ${JSON.stringify(name)} is circular`);
    source = this.nodes.get(value) ?? source;
    this.#ancestors.add(value);
    const text = Array.isArray(value) ? this.#encodeArray(value, source) : this.#encodeObject(value, source);
    this.#ancestors.delete(value);
    return text;
  }

  #encodeArray(elements: unknown[], source: SourceNode | undefined): string {
    const sourcesByValue = new Map([...(source?.children?.values() ?? [])].map((child) => [child.value, child]));
    const texts = Array.from(elements, (element, index) => {
      let child = source?.children?.get(String(index));
      if (!Object.is(child?.value, element)) child = sourcesByValue.get(element) ?? child;
      return this.#encodeValue(String(index), element, child) ?? "null";
    });
    return `[${texts.join(",")}]`;
  }

  #encodeObject(object: object, source: SourceNode | undefined): string {
    const members = new Map(Object.entries(object));
    const texts: string[] = [];
    // The source's order comes first, because JavaScript sorts the names that are integers.
    for (const name of new Set([...(source?.children?.keys() ?? []), ...members.keys()])) {
      const text = this.#encodeValue(name, members.get(name), source?.children?.get(name));
      if (text !== undefined) texts.push(`${JSON.stringify(name)}:${text}`);
    }
    return `{${texts.join(",")}}`;
  }
}

/** Is JSON.stringify, except that it encodes a bigint, and throws "invalid" instead of dropping data. */
export function encodeJson(value: unknown): string {
  try {
    // JSON.stringify is several times faster, and has dropped nothing unless it wrote one of these.
    const text = JSON.stringify(value) as string | undefined;
    if (text !== undefined && !/null|\{\}/.test(text)) return text;
  } catch {
    // The Encoder accepts a bigint, and reports every other cause.
  }
  return new Encoder().encodeDocument(value);
}

/** Returns a set that receives each splice result of the arrays among values. An empty one is otherwise the same as an empty copy. */
function trackSpliceResults(values: Iterable<unknown>): Set<unknown> {
  const results = new Set<unknown>();
  function splice(this: unknown[], ...parameters: Parameters<unknown[]["splice"]>) {
    const removed = Array.prototype.splice.apply(this, parameters);
    results.add(removed);
    return removed;
  }
  for (const value of values) {
    if (Array.isArray(value)) Object.defineProperty(value, "splice", { value: splice, configurable: true, writable: true });
  }
  return results;
}

/** Calls modify, which changes the value of text in place or returns a new one. The result returns the changed text, or throws. */
export function modifyJsonText(text: string, modify: (value: never) => unknown): () => string {
  const encoder = new Encoder();
  const root = parseSource(text, encoder.nodes);
  const baseline = encoder.encodeDocument(root.value, root);
  const spliceResults = Array.isArray(root.value) && root.value.length > 0 ? trackSpliceResults(encoder.nodes.keys()) : undefined;
  const result = modify(root.value as never);
  return () => {
    let modified = encoder.encodeDocument(root.value, root);
    if (result instanceof Promise) throw new QGraphError("invalid", "the function of modifyJson must not be async");
    if (result !== undefined && !Object.is(result, root.value)) {
      // The result of `value.count++`, `value.list.sort()` or `value.address = address` must not replace the value.
      const isSameKind = isContainer(result) && Array.isArray(result) === Array.isArray(root.value);
      const isPart = encoder.nodes.has(result) || encoder.visitedContainers.has(result) || spliceResults?.has(result);
      if (isContainer(root.value) && (modified !== baseline || !isSameKind || isPart)) {
        const expectation = "change its argument and return nothing, or return a changed copy";
        throw new QGraphError("invalid", `the function of modifyJson must ${expectation}`);
      }
      modified = encoder.encodeDocument(result, root);
    }
    return modified === baseline ? text : modified;
  };
}
