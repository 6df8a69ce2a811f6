import { GraphObject } from "./object.js";

/**
 * The version of a write by a member of a batch (M1). It stays that write's only version if a later member overwrites the
 * body. Otherwise the commit replaces it, so no result may depend on it before.
 */
export class ProvisionalVersion {
  /** Whether the running member has asked for it. */
  isUsed = false;

  constructor(public version: bigint) {}

  /** Returns a copy of object that has this version. */
  attachTo({ key, value, refs }: GraphObject): GraphObject {
    const useVersion = (): bigint => {
      this.isUsed = true;
      return this.version;
    };
    return Object.defineProperty(new GraphObject(key, true, value, refs), "version", { get: useVersion, enumerable: true });
  }
}
