//! The interface through which execution gets every value that is not a function of state.

use meterchain_types::{Input, get_block_time_us};

/// The times that a block may record: its block time and the 500 ms before it, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeRange {
    pub(crate) earliest_us: u64,
    pub(crate) latest_us: u64,
}

impl TimeRange {
    /// Returns the range of `slot`, or `None` if a bound does not fit in 64 bits.
    pub fn from_slot(slot: u64) -> Option<Self> {
        Some(Self {
            earliest_us: get_block_time_us(slot.checked_sub(1)?)?,
            latest_us: get_block_time_us(slot)?,
        })
    }
}

/// Why the meter is compared with `max_cpu_us`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckpointKind {
    /// The fuel count passed a multiple of the checkpoint interval. The meter value is not used.
    Interval,
    /// The contract reads its CPU use. The meter value is logged.
    Reading,
    /// The action has returned, aborted or trapped. The meter value is the bill.
    Exit,
}

/// A point at which a transaction can be stopped as `cpu_exceeded`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// The cause.
    pub kind: CheckpointKind,
    /// The number of earlier checkpoints in the transaction, of all kinds.
    pub index: u32,
    /// The transaction's fuel so far.
    pub fuel: u64,
    /// The lowest valid meter value: the fuel band's floor, or at the exit the resource charge.
    pub floor_us: u64,
    /// The highest valid meter value. Only above `max_cpu_us` does it let the producer stop the run.
    pub ceiling_us: u64,
    /// Whether `fuel` is within a reservation, where the run cannot end as `cpu_exceeded`.
    pub is_reserved: bool,
    /// Whether the run can end as `time_exceeded`.
    pub time_stop: TimeStop,
    /// Whether the action has drawn and is within its reservation, so that a stop would cancel the draw.
    pub protects_draw: bool,
}

impl Checkpoint {
    /// Returns whether an honest producer may end the run here as `time_exceeded`.
    pub fn is_stoppable(&self) -> bool {
        self.time_stop != TimeStop::Forbidden && !self.protects_draw
    }
}

/// Whether, and on what ground, a producer may end a run as `time_exceeded`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeStop {
    /// It may not.
    Forbidden,
    /// The run has passed the fuel that is protected.
    MuchFuel,
    /// The run has accessed so many keys that it can have waited long for the disk.
    ManyColdKeys,
}

/// The result of a [`Checkpoint`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MeterValue {
    /// The meter in microseconds, which is at most `max_cpu_us`.
    Within(u64),
    /// The transaction stops here, and its bill is `max_cpu_us`.
    Exceeded,
    /// The transaction stops here because it is too slow, and its bill is the band's ceiling.
    TimeExceeded,
}

/// Supplies the time, the CPU meter and random bytes to one transaction.
pub trait InputSource {
    /// Why the source cannot supply a value. Execution stops and produces no receipt.
    type Error;

    /// Starts or stops the CPU meter, which is stopped at first.
    fn set_meter_running(&mut self, is_running: bool);

    /// Compares the meter with `max_cpu_us`.
    fn run_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<MeterValue, Self::Error>;

    /// Learns that `max_cpu_us` covers a reservation of up to `total_fuel`.
    fn record_reservation(&mut self, _total_fuel: u64) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Called after each operation that can wait for the disk.
    fn check_interruption(&mut self) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Learns that the run's writes will take about `estimated_ns` more to hash and to store, after
    /// it has ended. Every protocol version reports them, whether or not it prices them.
    fn add_deferred_work(&mut self, _estimated_ns: u64) {}

    /// Learns that loading code can take up to `estimated_ns` between two later checkpoints.
    fn expect_load(&mut self, _estimated_ns: u64) {}

    /// Learns, before the first draw, that the contract's draw limit is at most the default.
    fn record_default_draw_limit(&mut self) {}

    /// Returns whether the run must interpret native code that other producers may not have.
    fn requires_shared_code(&self) -> bool {
        false
    }

    /// Learns that up to `total_fuel`, the run may end as `cpu_exceeded` only if the rules demand it.
    fn renew_reservation(&mut self, _total_fuel: u64) {}

    /// Precedes a first draw for which other contracts have left little of a limit that it shares.
    fn check_depleted_limit(&mut self) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Precedes the commit of a ticket that other code could have to settle.
    fn check_pending_upgrade(&mut self) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Learns that the run settles a ticket within `max_fuel`, so that all of it follows a draw.
    fn begin_settlement(&mut self, _max_fuel: u64) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Precedes each call after a draw. If it `is_stoppable`, ending it leaves the draw standing.
    fn begin_deferred_call(&mut self, _is_stoppable: bool) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Returns microseconds since the Unix epoch.
    fn read_time_us(&mut self) -> Result<u64, Self::Error>;

    /// Fills `output` with the next draw.
    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Self::Error>;

    /// Ends the transaction and returns its input log.
    fn into_inputs(self) -> Result<Vec<Input>, Self::Error>;
}
