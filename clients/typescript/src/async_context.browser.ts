/** The part of Node's AsyncLocalStorage that scopes use. A browser carries no value across a timer or an await, so it has none. */
export class AsyncContext<Value> {
  run<Result>(_value: Value, body: () => Result): Result {
    return body();
  }

  getStore(): Value | undefined {
    return undefined;
  }
}
