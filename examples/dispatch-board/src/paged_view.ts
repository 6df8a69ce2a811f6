import type { Client, GraphObject, WatchOptions } from "@dalmoor-freight/qgraph";
import { LiveView } from "./view.js";

/** The first results of a live query. It watches one more than it lists, to know whether there are more. */
export class PagedView extends LiveView {
  #limit: number;

  constructor(
    readonly buildQuery: (limit: number) => WatchOptions,
    pageSize: number,
    onChange: () => void,
  ) {
    super(onChange);
    this.#limit = pageSize;
  }

  get hasMore(): boolean {
    return this.listMembers().length > this.#limit;
  }

  listPage(): GraphObject[] {
    return this.listMembers().slice(0, this.#limit);
  }

  runPage(client: Client): Promise<void> {
    return this.run(client, this.buildQuery(this.#limit + 1));
  }

  runLargerPage(client: Client): Promise<void> {
    this.#limit *= 2;
    return this.runPage(client);
  }
}
