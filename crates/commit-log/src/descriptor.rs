//! A file that is never closed on a network thread if closing may wait for the device.

use std::fs::File;
use std::ops::Deref;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;

use crate::blocking::ThreadLimit;

/// Closing a removed file frees its blocks, and closing a written one may trim it. So another thread
/// does that, whoever holds the last reference. That may be a response that is sent from the file.
pub struct Descriptor {
    file: Option<File>,
    was_created: bool,
    close_threads: ThreadLimit,
}

impl Descriptor {
    pub fn new(file: File, was_created: bool, close_threads: ThreadLimit) -> Self {
        Self { file: Some(file), was_created, close_threads }
    }
}

impl Deref for Descriptor {
    type Target = File;

    fn deref(&self) -> &File {
        self.file.as_ref().expect("only `drop` takes the file")
    }
}

impl AsFd for Descriptor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        File::as_fd(self)
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        let is_linked = || self.metadata().is_ok_and(|metadata| metadata.nlink() > 0);
        if (self.was_created || !is_linked())
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let file = self.file.take();
            let close_threads = self.close_threads.clone();
            let close = move || {
                drop(file);
                Ok(())
            };
            runtime.spawn(async move { close_threads.run(close).await });
        }
    }
}
