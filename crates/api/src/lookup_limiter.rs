//! Bounds the history lookups that resubmitted transactions cause.
//!
//! Without it, a flood of final or expired transactions would fill the read queue with long jobs.

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::error::{ApiError, ApiResult};

/// A waiting request takes about as much memory as this many of its results.
const REQUEST_WEIGHT: usize = 64;

pub struct LookupLimiter {
    /// One permit for each id that may wait.
    backlog: Semaphore,
    /// One permit for each job that may be in the read queue.
    jobs: Semaphore,
}

impl LookupLimiter {
    pub fn new(max_waiting_ids: usize, max_job_count: usize) -> Self {
        Self {
            backlog: Semaphore::new(max_waiting_ids),
            jobs: Semaphore::new(max_job_count),
        }
    }

    /// Waits until a lookup of `id_count` ids may start, or fails at once if the backlog is full.
    pub async fn acquire_permits(&self, id_count: usize) -> ApiResult<[SemaphorePermit<'_>; 2]> {
        let weight = (id_count + REQUEST_WEIGHT).try_into().unwrap_or(u32::MAX);
        let backlog = self.backlog.try_acquire_many(weight).map_err(|_| {
            ApiError::overloaded(
                "too many resubmitted transactions await their status; resend the same bytes later",
            )
        })?;
        Ok([
            backlog,
            self.jobs.acquire().await.map_err(ApiError::internal)?,
        ])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lookups_wait_within_the_backlog_and_are_refused_beyond_it() {
        let limiter = LookupLimiter::new(2 * (100 + REQUEST_WEIGHT), 1);
        let running = limiter.acquire_permits(100).await.unwrap();
        let mut waiting = std::pin::pin!(limiter.acquire_permits(100));
        assert!(futures::poll!(&mut waiting).is_pending());
        let error = limiter.acquire_permits(1).await.unwrap_err();
        assert!(error.to_string().starts_with("overloaded"), "{error}");

        drop(running);
        assert!(waiting.await.is_ok());
        assert!(limiter.acquire_permits(200).await.is_ok());
    }
}
