//! Writes the lines of a log on a thread of its own.
//!
//! Invariant: whoever logs never waits for the destination, and never sees its errors. The lines that
//! do not fit in the buffer, or that cannot be written, are dropped and counted.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::metrics::IntCounter;

const MAX_BUFFERED_LENGTH: usize = 8 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Buffer {
    lines: Vec<u8>,
    /// Whether the thread holds lines that it has not finished writing.
    is_writing: bool,
}

pub struct LineQueue {
    buffer: Mutex<Buffer>,
    buffer_changed: Condvar,
    dropped_lines: IntCounter,
}

impl LineQueue {
    /// The thread lasts as long as the process, and pauses for `write_interval` after each write.
    pub fn start(
        thread_name: &str,
        write_interval: Duration,
        dropped_lines: IntCounter,
        write_lines: impl Fn(&[u8]) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self {
            buffer: Mutex::default(),
            buffer_changed: Condvar::new(),
            dropped_lines,
        });
        let thread_queue = queue.clone();
        std::thread::Builder::new().name(thread_name.into()).spawn(move || {
            let mut lines = Vec::new();
            loop {
                thread_queue.write_next_lines(&mut lines, &write_lines);
                std::thread::sleep(write_interval);
            }
        })?;
        Ok(queue)
    }

    /// Exchanges the buffer with `lines`, which is empty before and after.
    fn write_next_lines(&self, lines: &mut Vec<u8>, write_lines: impl Fn(&[u8]) -> io::Result<()>) {
        {
            let mut buffer = self.buffer.lock();
            self.buffer_changed.wait_while(&mut buffer, |buffer| buffer.lines.is_empty());
            std::mem::swap(&mut buffer.lines, lines);
            buffer.is_writing = true;
        }
        if write_lines(lines).is_err() {
            self.dropped_lines.inc_by(lines.iter().filter(|byte| **byte == b'\n').count() as u64);
        }
        lines.clear();
        self.buffer.lock().is_writing = false;
        self.buffer_changed.notify_all();
    }

    pub fn append_line(&self, line: &[u8]) {
        let mut buffer = self.buffer.lock();
        if buffer.lines.len() + line.len() <= MAX_BUFFERED_LENGTH {
            buffer.lines.extend_from_slice(line);
            self.buffer_changed.notify_all();
        } else {
            self.dropped_lines.inc();
        }
    }

    /// Blocks until the buffered lines are written. Returns `false` if the destination is stalled.
    pub fn flush_lines(&self) -> bool {
        let has_lines = |buffer: &mut Buffer| buffer.is_writing || !buffer.lines.is_empty();
        let mut buffer = self.buffer.lock();
        !self.buffer_changed.wait_while_for(&mut buffer, has_lines, FLUSH_TIMEOUT).timed_out()
    }
}

impl io::Write for &LineQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.append_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
