//! The prices, limits and imports of contracts. `docs/reference/contract-engine.md` is the
//! specification, and `journal/decisions/protocol/fuel-schedule.md` has the calibration.

/// A fixed charge plus a charge per byte or page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FuelCost {
    base: u64,
    per_unit: u64,
}

impl FuelCost {
    const FREE: Self = Self::new(0, 0);

    const fn new(base: u64, per_unit: u64) -> Self {
        Self { base, per_unit }
    }

    /// Returns the fuel for `unit_count` bytes or pages. Saturation would take terabytes.
    pub fn compute_fuel(self, unit_count: usize) -> u64 {
        u64::try_from(unit_count)
            .unwrap_or(u64::MAX)
            .saturating_mul(self.per_unit)
            .saturating_add(self.base)
    }
}

/// The instructions that cost more than 1. Instrumentation writes these prices into the code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InstructionPrices {
    /// Integer multiplication.
    pub multiply: u32,
    /// `loop`, `if` and `br_if`.
    pub branch: u32,
    /// Floating point arithmetic, rounding and conversion.
    pub float: u32,
    /// `call` and `br_table`.
    pub call: u32,
    /// Division, remainder and square root.
    pub divide: u32,
    /// `call_indirect`.
    pub call_indirect: u32,
    /// `memory.copy` and `memory.fill`, besides their length.
    pub bulk_memory: u32,
    /// `memory.grow`, besides the added pages.
    pub grow_memory: u32,
}

/// The price of everything that uses fuel. One unit is one simple instruction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FuelSchedule {
    /// Instructions.
    pub instructions: InstructionPrices,
    /// Any transaction, per encoded byte.
    pub transaction: FuelCost,
    /// A system action.
    pub system_action: u64,
    /// Validating a deployed module, per byte.
    pub deploy: FuelCost,
    /// Entering a contract, per page of initial memory.
    pub instantiate: FuelCost,
    /// In addition, entering one that has probably lost its instance to the transaction's others.
    pub instantiate_cold: FuelCost,
    /// A `memory.grow` that adds pages, per page.
    pub grow_memory: FuelCost,
    /// Any host call, in addition to the costs below.
    pub host_call: u64,
    /// Copying between the host and contract memory, per byte.
    pub copy: FuelCost,
    /// `has_account`.
    pub read_account: u64,
    /// `get_row`, per byte of key and value.
    pub read_row: FuelCost,
    /// `set_row` and `remove_row`, per byte of key and value.
    pub write_row: FuelCost,
    /// In addition, per byte of the key above [`Self::SHORT_KEY_BYTES`]. Such keys deepen the tree.
    pub write_long_key: FuelCost,
    /// `get_next_key` and `get_previous_key`.
    pub scan_row: u64,
    /// `emit_event`, per byte of name and data.
    pub emit_event: FuelCost,
    /// `set_return_value`, per byte.
    pub return_value: FuelCost,
    /// `get_time_us`.
    pub read_time: u64,
    /// `get_cpu_us`.
    pub read_cpu: u64,
    /// `draw_random`, per byte.
    pub draw: FuelCost,
    /// `get_block_seed`.
    pub read_seed: u64,
    /// `call_contract`, per byte of names and arguments.
    pub call_contract: FuelCost,
    /// `compute_sha256`, per byte.
    pub sha256: FuelCost,
    /// `verify_ed25519`, per byte of the message.
    pub ed25519: FuelCost,
}

impl FuelSchedule {
    /// The longest key that does not pay [`Self::write_long_key`].
    pub const SHORT_KEY_BYTES: usize = 96;

    const V1: Self = Self {
        instructions: InstructionPrices {
            multiply: 2,
            branch: 3,
            float: 12,
            call: 20,
            divide: 24,
            call_indirect: 40,
            bulk_memory: 80,
            grow_memory: 200,
        },
        transaction: FuelCost::new(8_000, 20),
        system_action: 40_000,
        deploy: FuelCost::new(200_000, 100),
        instantiate: FuelCost::new(8_000, 8_000),
        instantiate_cold: FuelCost::FREE,
        grow_memory: FuelCost::new(400_000, 200_000),
        host_call: 200,
        copy: FuelCost::new(0, 1),
        read_account: 6_500,
        read_row: FuelCost::new(6_000, 2),
        write_row: FuelCost::new(10_000, 40),
        write_long_key: FuelCost::FREE,
        scan_row: 30_000,
        emit_event: FuelCost::new(2_000, 20),
        return_value: FuelCost::new(300, 20),
        read_time: 1_000,
        read_cpu: 5_000,
        draw: FuelCost::new(2_000, 50),
        read_seed: 2_000,
        call_contract: FuelCost::new(8_000, 1),
        // Version 1 has neither function.
        sha256: FuelCost::FREE,
        ed25519: FuelCost::FREE,
    };

    /// Deployed contracts reserve fixed amounts of fuel, so what ordinary code pays is unchanged.
    const V2: Self = Self {
        instantiate_cold: FuelCost::new(400_000, 200_000),
        write_long_key: FuelCost::new(0, 1_000),
        sha256: FuelCost::new(1_000, 16),
        ed25519: FuelCost::new(400_000, 16),
        ..Self::V1
    };
}

/// How much fuel no producer may end as `time_exceeded`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProtectedFuel {
    /// In any run.
    pub ordinary: u64,
    /// Within a reservation.
    pub reserved: u64,
    /// In the calls after a draw, which fail instead of using more.
    pub deferred: u64,
}

/// Where a producer may end a call as `time_exceeded`. Each bound keeps the slowest run that no
/// producer may end near half a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeRules {
    /// A larger memory does not fit in a processor's private cache, so a load can take 15 times longer.
    pub small_memory_pages: u64,
    /// While every memory of the transaction is small.
    pub small_memory: ProtectedFuel,
    /// Once one is not. A contract with such a memory cannot reserve more than is protected.
    pub large_memory: ProtectedFuel,
    /// A run that has accessed more cold keys is not protected.
    pub ordinary_cold_key_count: u32,
}

impl TimeRules {
    /// A producer may end any run at any interval checkpoint, so no limit depends on the memory.
    const UNPROTECTED: Self = {
        let fuel = ProtectedFuel {
            ordinary: 0,
            reserved: 0,
            deferred: u64::MAX,
        };
        Self {
            small_memory_pages: u64::MAX,
            small_memory: fuel,
            large_memory: fuel,
            ordinary_cold_key_count: 512,
        }
    };
}

/// The limits on the work after a draw, which no producer may end because of its duration.
///
/// Only the reservation is known before the draw. A limit on keys or on memory could be reached by
/// one outcome and not by another, so the limit on fuel is low enough for any use of that fuel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DrawLimits {
    /// The *draw limit* that a contract gets at its first deployment: the most fuel that it can
    /// reserve for a draw, and use after it.
    pub default_fuel: u64,
    /// The size of the distinct modules that the calls after a draw of a contract with a draw limit
    /// can enter. Loading them takes no fuel.
    pub module_bytes: usize,
    /// What state accesses cost in addition after a draw, if the limit is at most the default.
    pub pages: PagePrices,
    /// The limit of every contract, whatever its own.
    pub ceiling: Option<DrawCeiling>,
}

/// Keeps any run after a draw, and its replay, within a view's timeout on the minimum hardware.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DrawCeiling {
    /// The most fuel that any contract can reserve for a draw, and use after it.
    pub fuel: u64,
    /// Above the default limit, only a larger reservation counts pages. This one cannot read too many.
    pub uncounted_fuel: u64,
    /// One more page is free for each such amount by which the reservation is below `fuel`.
    pub fuel_per_free_page: u64,
}

/// The fuel for the stored pages that the keys of state accesses can need in the worst case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PagePrices {
    /// The pages of a whole path.
    pub path_count: u64,
    /// The pages of a transaction that cost nothing.
    pub free_count: u64,
    /// The price of each further page.
    pub fuel: u64,
}

/// Everything about contracts that differs between protocol versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EngineRules {
    /// The prices.
    pub fuel: FuelSchedule,
    /// How many functions of the host interface a module may import, counted from the first.
    pub host_function_count: usize,
    /// The highest `branches × (locals + operand stack height)` of a newly deployed function.
    pub max_function_merges: usize,
    /// Events in a transaction.
    pub max_events: usize,
    /// Whether an access below a compiler's stack in memory is reported as `stack_overflow`.
    pub detects_memory_stack_overflow: bool,
    /// `None` if a slow call can only be left out of the block.
    pub time: Option<TimeRules>,
    /// `None` if only `max_cpu_us` limits the work after a draw, and any of it can be `time_exceeded`.
    pub draw_limits: Option<DrawLimits>,
}

impl EngineRules {
    pub(super) const V1: Self = Self {
        fuel: FuelSchedule::V1,
        host_function_count: 22,
        max_function_merges: usize::MAX,
        max_events: 64,
        detects_memory_stack_overflow: false,
        time: None,
        draw_limits: None,
    };

    pub(super) const V2: Self = Self {
        fuel: FuelSchedule::V2,
        host_function_count: 27,
        max_function_merges: 150_000,
        max_events: 512,
        detects_memory_stack_overflow: true,
        time: Some(TimeRules {
            small_memory_pages: 8,
            small_memory: ProtectedFuel {
                ordinary: 4_000_000,
                reserved: 64_000_000,
                deferred: 24_000_000,
            },
            large_memory: ProtectedFuel {
                ordinary: 2_000_000,
                reserved: 5_000_000,
                deferred: 2_000_000,
            },
            ordinary_cold_key_count: 512,
        }),
        draw_limits: None,
    };

    pub(super) const V3: Self = Self {
        time: Some(TimeRules::UNPROTECTED),
        ..Self::V2
    };

    pub(super) const V5: Self = Self {
        host_function_count: 31,
        draw_limits: Some(DrawLimits {
            default_fuel: 16_000_000,
            module_bytes: 640 << 10,
            pages: PagePrices {
                path_count: 16,
                free_count: 1_024,
                fuel: 12_000,
            },
            ceiling: None,
        }),
        ..Self::V3
    };

    pub(super) const V6: Self = Self {
        draw_limits: Some(DrawLimits {
            ceiling: Some(DrawCeiling {
                fuel: 256_000_000,
                uncounted_fuel: 8_000_000,
                fuel_per_free_page: 6_250,
            }),
            ..Self::V5.draw_limits.unwrap()
        }),
        ..Self::V5
    };
}
