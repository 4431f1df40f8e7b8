//! Game-like computations for the instrumentation benchmark. Rebuild `kernels.wasm` with:
//!
//! ```sh
//! rustc --edition 2024 --target wasm32-unknown-unknown --crate-type cdylib -O -C lto \
//!     -C overflow-checks -C strip=symbols -C link-arg=-zstack-size=32768 kernels.rs
//! ```

#![no_std]

use core::hint::black_box;

#[panic_handler]
fn handle_panic(_: &core::panic::PanicInfo) -> ! {
    core::arch::wasm32::unreachable()
}

fn generate_values<const N: usize>(mut state: u64) -> [u32; N] {
    core::array::from_fn(|_| {
        state = state
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        (state >> 32) as u32
    })
}

/// Breadth-first search on a grid with walls.
fn find_path(seed: u64) {
    const WIDTH: usize = 48;
    let mut distances = generate_values::<{ WIDTH * WIDTH }>(seed);
    distances
        .iter_mut()
        .for_each(|cell| *cell = if *cell % 5 == 0 { 0 } else { u32::MAX });
    let mut queue = [(24_u8, 24_u8); WIDTH * WIDTH];
    distances[24 * WIDTH + 24] = 0;
    let (mut head, mut tail) = (0, 1);
    while head < tail {
        let (row, column) = (usize::from(queue[head].0), usize::from(queue[head].1));
        head += 1;
        let distance = distances[row * WIDTH + column] + 1;
        for (row_step, column_step) in [(0, 1), (1, 0), (0, -1), (-1, 0)] {
            let row = row.wrapping_add_signed(row_step);
            let column = column.wrapping_add_signed(column_step);
            if row < WIDTH && column < WIDTH && distances[row * WIDTH + column] == u32::MAX {
                distances[row * WIDTH + column] = distance;
                queue[tail] = (row as u8, column as u8);
                tail += 1;
            }
        }
    }
    black_box(&distances);
}

fn sort_scores(seed: u64) {
    let mut scores = generate_values::<2048>(seed);
    scores.sort_unstable();
    black_box(&scores);
}

/// A sieve, whose inner loop is as short as a loop can be.
fn count_primes(_seed: u64) {
    let mut is_composite = [false; 20_000];
    for number in 2..is_composite.len() {
        if !is_composite[number] {
            is_composite
                .iter_mut()
                .step_by(number)
                .skip(2)
                .for_each(|entry| *entry = true);
        }
    }
    black_box(&is_composite);
}

/// Negamax over a subtraction game: little work between calls.
fn search_moves(_seed: u64) {
    fn evaluate_position(stone_count: i32) -> i32 {
        let moves = 1..stone_count.min(3) + 1;
        moves
            .map(|taken| -evaluate_position(stone_count - taken))
            .max()
            .unwrap_or(-1)
    }
    black_box(evaluate_position(black_box(15)));
}

/// Exports each kernel as an action that runs it 16 times, so that the call's fixed cost is small.
macro_rules! export_actions {
    ($($name:ident),*) => {
        mod actions {
            $(#[unsafe(no_mangle)]
            extern "C" fn $name() {
                (0..super::black_box(16)).for_each(super::$name);
            })*
        }
    };
}

export_actions!(find_path, sort_scores, count_primes, search_moves);
