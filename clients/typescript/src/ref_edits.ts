import { decodeObject, encodeContent, type Ref } from "./object.js";

interface Edit {
  readonly ref: Ref;
  readonly remove: boolean;
}

/** The references of one version of an object's content, which is a prefix of `buffer`. No other version is longer. */
interface RefIndex {
  ids: Set<string>;
  buffer: Uint8Array;
}

/** An index moves on to each edited version, so that an added reference costs only its own size. */
const indexes = new WeakMap<Uint8Array, RefIndex>();

/** No label has a lone surrogate. */
function getRefId({ label, key }: Ref): string {
  return `${label}\ud800${key}`;
}

/** Does what a leader does with reference edits. */
export function applyEdits(refs: readonly Ref[], edits: readonly Edit[]): Ref[] {
  const lastRemovals = new Map(edits.flatMap(({ ref, remove }, index) => (remove ? [[getRefId(ref), index] as const] : [])));
  const result = refs.filter((ref) => !lastRemovals.has(getRefId(ref)));
  const listedIds = new Set(result.map(getRefId));
  for (const [index, { ref }] of edits.entries()) {
    const id = getRefId(ref);
    if (index <= (lastRemovals.get(id) ?? -1) || listedIds.has(id)) continue;
    listedIds.add(id);
    result.push(ref);
  }
  return result;
}

/** Returns the encoded content with edit applied. `content` keeps its bytes. */
export function editContent(key: string, content: Uint8Array, edit: Edit): Uint8Array {
  const index = indexes.get(content) ?? { ids: new Set(decodeObject(key, content).refs.map(getRefId)), buffer: content };
  const id = getRefId(edit.ref);
  let edited = content;
  if (edit.remove && index.ids.delete(id)) {
    const { value, refs } = decodeObject(key, content);
    edited = index.buffer = encodeContent(value, refs.filter((ref) => ref.key !== edit.ref.key || ref.label !== edit.ref.label));
  } else if (!edit.remove && !index.ids.has(id)) {
    const field = encodeContent("", [edit.ref]);
    const length = content.length + field.length;
    if (length > index.buffer.length) (index.buffer = new Uint8Array(2 * length)).set(content);
    index.buffer.set(field, content.length);
    index.ids.add(id);
    edited = index.buffer.subarray(0, length);
  }
  indexes.delete(content);
  indexes.set(edited, index);
  return edited;
}
