//! A simulated process: a single-threaded Tokio runtime with its own virtual clock.
//!
//! Invariant: its tasks run, and its clock advances, only inside [`Process::run_for`]. Not calling
//! that pauses the process, and dropping the value kills it.

use std::cell::Cell;
use std::panic;
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use groupstore_runtime::System;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

use crate::random::Random;

thread_local! {
    static PANIC_MESSAGE: Cell<Option<String>> = const { Cell::new(None) };
}

/// Tokio catches the panic of a task, so a hook records it.
fn install_panic_hook() {
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        PANIC_MESSAGE.set(Some(information.to_string()));
        default_hook(information);
    }));
}

pub fn check_for_panic() -> anyhow::Result<()> {
    PANIC_MESSAGE.take().map_or(Ok(()), |message| Err(anyhow::anyhow!(message)))
}

pub struct Process {
    pub runtime: Runtime,
    main_task: JoinHandle<anyhow::Result<()>>,
}

impl Process {
    pub fn start(main: impl Future<Output = anyhow::Result<()>> + Send + 'static) -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(install_panic_hook);
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without I/O needs no system resource");
        Self { main_task: runtime.spawn(main), runtime }
    }

    /// Returns the result of the main task if it has ended.
    pub fn run_for(&mut self, duration: Duration) -> Option<anyhow::Result<()>> {
        self.runtime.block_on(async { tokio::time::sleep(duration).await });
        self.main_task.is_finished().then(|| (&mut self.main_task).now_or_never())??.ok()
    }

    /// Lets `duration` pass at once, as it does for a process that was stopped.
    pub fn advance_clock(&self, duration: Duration) {
        self.runtime.block_on(tokio::time::advance(duration));
    }
}

pub struct SimulatedSystem {
    pub random: Random,
    pub unix_time_ms: AtomicU64,
}

impl System for SimulatedSystem {
    fn get_unix_time_ms(&self) -> u64 {
        self.unix_time_ms.load(Ordering::Relaxed)
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.random.fill_bytes(bytes);
    }

    /// Delays some work, so that it finishes out of order as it does on a thread pool.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let delay = self.random.draw_bool(0.1).then(|| self.random.draw_duration(1..16));
        tokio::spawn(async move {
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
            }
            work();
        });
    }
}
