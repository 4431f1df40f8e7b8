import { type Account, type ChainParameters, computeUsage } from "@meterchain/client";

import { formatMicroseconds } from "../common/format.js";

const MAX_WIDTH = 1_120;
const PAGE_PADDING = 80;
const HEIGHT = 220;
const TOP = 12;
const BOTTOM = HEIGHT - 26;
const LABEL_CHARACTER_WIDTH = 7.5;
const SAMPLE_COUNT = 96;
const TIME_TICKS = [0, 0.5, 1];

/** Plots the available allowance over one usage window, if nothing else is charged. */
export function RefillChart({
  account: { cpu, slot },
  parameters,
}: {
  account: Account;
  parameters: ChainParameters;
}) {
  // The axis starts at the current value, because usage can be a tiny part of the allowance.
  const minimumUs = cpu.used_us > 0n ? cpu.available_us : 0n;
  const rangeUs = cpu.allowance_us - minimumUs;
  const width = Math.min(MAX_WIDTH, innerWidth - PAGE_PADDING);
  const right = width - 24;
  const left = 12 + LABEL_CHARACTER_WIDTH * formatMicroseconds(cpu.allowance_us).length;
  const getX = (fraction: number) => left + fraction * (right - left);
  const getY = (availableUs: bigint) =>
    BOTTOM - ((BOTTOM - TOP) * Number(availableUs - minimumUs)) / Number(rangeUs || 1n);
  const points = Array.from({ length: SAMPLE_COUNT + 1 }, (_, index) => {
    const fraction = index / SAMPLE_COUNT;
    const usage = computeUsage(cpu, slot + Math.round(fraction * parameters.window_slots), parameters);
    return `${getX(fraction)},${getY(usage.available_us)}`;
  }).join(" ");
  const windowHours = (parameters.window_slots * parameters.slot_duration_us) / 3_600e6;

  return (
    <svg
      class="chart"
      role="img"
      aria-label={`Available allowance in the next ${windowHours} hours`}
      viewBox={`0 0 ${width} ${HEIGHT}`}
    >
      {[...new Set([minimumUs, minimumUs + rangeUs / 2n, cpu.allowance_us])].map((tickUs) => (
        <g transform={`translate(0 ${getY(tickUs)})`}>
          <line class="grid-line" x1={left} x2={right} />
          <text x={left - 8} y={4} text-anchor="end">
            {formatMicroseconds(tickUs)}
          </text>
        </g>
      ))}
      {TIME_TICKS.map((fraction) => (
        <text x={getX(fraction)} y={HEIGHT - 6} text-anchor="middle">
          {fraction === 0 ? "now" : `+${fraction * windowHours} h`}
        </text>
      ))}
      <polygon class="area" points={`${left},${BOTTOM} ${points} ${right},${BOTTOM}`} />
      <polyline class="curve" points={points} />
    </svg>
  );
}
