import type { RowValue } from "@meterchain/client";

import type { abi } from "./abi.js";

export type Item = RowValue<typeof abi, "items">;

export const PACK_PATH =
  "M5 2h14v20H5zM5 5h14M5 19h14M12 8l1.2 2.8L16 12l-2.8 1.2L12 16l-1.2-2.8L8 12l2.8-1.2z";
export const CHEST_PATH =
  "M2 20V9a5 5 0 0 1 5-5h10a5 5 0 0 1 5 5v11zM2 11h8M14 11h8M10 9h4v5h-4zM6 4.2V20M18 4.2V20";

/** The name and the SVG path of each `kind` of item. */
const DESIGNS = [
  ["Sword", "M21 3v4L11 16l-3-3 9-10zM6 11l7 7M9 15l-5 5"],
  ["Shield", "M12 2l8 3v7c0 5-4 8-8 10-4-2-8-5-8-10V5zM12 2v20M4 11h16"],
  ["Potion", "M10 2h4v7a6.5 6.5 0 1 1-4 0zM9 2h6M6 14h12"],
  ["Crown", "M4 20L2 7l6 5 4-8 4 8 6-5-2 13zM4 17h16"],
  ["Gem", "M7 4h10l5 6-10 11L2 10zM2 10h20M12 21L8 10l4-6 4 6z"],
  ["Key", "M12 8a4.5 4.5 0 1 0 9 0 4.5 4.5 0 1 0-9 0M13 11l-9 9M5 19l2 2M8 16l2 2"],
  ["Ring", "M6 15a6 6 0 1 0 12 0 6 6 0 1 0-12 0M12 9L8 5l2-2h4l2 2z"],
  ["Bow", "M8 2c12 4 12 16 0 20zM3 12h19M20 10l2 2-2 2"],
  ["Axe", "M12 2v20M12 6l7-3c3 3 3 7 0 10l-7-3-7 3c-3-3-3-7 0-10z"],
  ["Helmet", "M4 21V11a8 8 0 0 1 16 0v10l-6-2v-4l3-2v-2H7v2l3 2v4z"],
  ["Tome", "M5 4l2-2h12v20H7l-2-2zM5 20l2-2h12M12 6l3 4-3 4-3-4z"],
  ["Wand", "M3 21l11-11M16 2l1.5 4.5L22 8l-4.5 1.5L16 14l-1.5-4.5L10 8l4.5-1.5z"],
  ["Hammer", "M4 3h16v7H4zM10.5 10h3v12h-3zM7 3v7M17 3v7"],
  ["Boot", "M5 3h8v10l8 4v4H5zM5 6h8M5 18h16"],
  ["Hourglass", "M6 2h12v4l-5 6 5 6v4H6v-4l5-6-5-6zM4 2h16M4 22h16"],
  ["Bolt", "M14 2L4 14h7l-1 8 10-12h-7z"],
] as const;

export function Artwork({ path }: { path: string }) {
  return (
    <svg class="artwork" viewBox="0 0 24 24" aria-hidden="true">
      <path d={path} />
    </svg>
  );
}

export function ItemList({ items }: { items: Item[] }) {
  return (
    <ul class="items">
      {items.map(({ kind, rarity, power }) => {
        const [name, path] = DESIGNS[kind] ?? [`Kind ${kind}`, PACK_PATH];
        return (
          <li class={rarity}>
            <Artwork path={path} />
            <strong>{name}</strong>
            <span class="rarity">{rarity}</span>
            <span>Power {power}</span>
          </li>
        );
      })}
    </ul>
  );
}
