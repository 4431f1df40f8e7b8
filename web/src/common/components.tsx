import type { ComponentChildren } from "preact";

import { formatError } from "./format.js";
import type { Query } from "./query.js";

export function Header({ page, children }: { page: "explorer" | "game"; children?: ComponentChildren }) {
  return (
    <header>
      <a class="brand" href="explorer#/">
        <img src="icon.svg" alt="" width={30} height={30} />
        meterchain
      </a>
      <nav>
        <a href="explorer#/" aria-current={page === "explorer" ? "page" : undefined}>
          Explorer
        </a>
        <a href="game" aria-current={page === "game" ? "page" : undefined}>
          Game
        </a>
        <a href="openapi.json">API</a>
      </nav>
      {children}
    </header>
  );
}

export function Panel({ title, children }: { title: string; children: ComponentChildren }) {
  return (
    <section class="panel" aria-label={title}>
      <h2>{title}</h2>
      {children}
    </section>
  );
}

export function Statistics({ values }: { values: Record<string, ComponentChildren> }) {
  return (
    <dl class="statistics">
      {Object.entries(values).map(([label, value]) => (
        <div key={label}>
          <dt>{label}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

export function ErrorAlert({ error }: { error: unknown }) {
  return error ? <p role="alert">{formatError(error)}</p> : null;
}

export function QueryResult<T>({
  query: { data, error },
  children,
}: {
  query: Query<T>;
  children: (data: T) => ComponentChildren;
}) {
  return (
    <>
      <ErrorAlert error={error} />
      {data === undefined ? !error && <p class="note">Loading…</p> : children(data)}
    </>
  );
}
