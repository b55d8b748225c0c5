//! Compares each table file on the disk with the checksum that RocksDB computed as it wrote it.
//!
//! RocksDB's own verification reads all files in one call, and keeps compaction from removing any
//! of them meanwhile. The `rocksdb` crate wraps neither that call nor file checksums.

use std::ffi::{CStr, c_char};
use std::fs::File;
use std::io::{self, Read};
use std::ptr::null_mut;
use std::sync::Arc;

use crc_fast::{CrcAlgorithm, Digest};
use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, DB, Options};
use rustix::fs::{Advice, fadvise};

use super::Database;
use super::errors::classify_message;
use crate::CorruptionError;
use crate::store::TaskStep;

const READ_BYTES: usize = 1 << 20;

struct TableFile {
    name: String,
    byte_count: u64,
    /// Files from before format 3 have none.
    crc: Option<u32>,
}

pub fn enable_file_checksums(options: &mut Options) {
    // SAFETY: `options` is live, and takes its own reference to the factory.
    unsafe {
        let factory = ffi::rocksdb_file_checksum_gen_crc32c_factory_create();
        ffi::rocksdb_options_set_file_checksum_gen_factory(options.as_raw_ptr(), factory);
        ffi::rocksdb_file_checksum_gen_factory_destroy(factory);
    }
}

/// Runs a function of the C API that reports its error through an output parameter.
fn call_with_status<T>(call: impl FnOnce(*mut *mut c_char) -> T) -> io::Result<T> {
    let mut status = null_mut();
    let output = call(&mut status);
    if status.is_null() {
        return Ok(output);
    }
    // SAFETY: RocksDB stored a C string, which the caller must free.
    let message = unsafe {
        let message = CStr::from_ptr(status).to_string_lossy().into_owned();
        ffi::rocksdb_free(status.cast());
        message
    };
    Err(classify_message(message))
}

fn list_table_files(rocks: &DB) -> io::Result<Vec<TableFile>> {
    // SAFETY: each pointer is used before its owner is destroyed, and each index is below the
    // count. A CRC-32C checksum is a string of four bytes, which may include NUL.
    unsafe {
        let options = ffi::rocksdb_livefiles_storage_info_options_create();
        ffi::rocksdb_livefiles_storage_info_options_set_include_checksum_info(options, 1);
        ffi::rocksdb_livefiles_storage_info_options_set_wal_size_for_flush(options, u64::MAX);
        let result = call_with_status(|status| {
            ffi::rocksdb_get_livefiles_storage_info(rocks.as_raw_ptr(), options, status)
        });
        ffi::rocksdb_livefiles_storage_info_options_destroy(options);
        let list = result?;
        let read_entry = |index| {
            let name = ffi::rocksdb_livefiles_storage_info_relative_filename(list, index);
            let function = ffi::rocksdb_livefiles_storage_info_file_checksum_func_name(list, index);
            let checksum = ffi::rocksdb_livefiles_storage_info_file_checksum(list, index);
            TableFile {
                name: CStr::from_ptr(name).to_string_lossy().into_owned(),
                byte_count: ffi::rocksdb_livefiles_storage_info_size(list, index),
                crc: (CStr::from_ptr(function) == c"FileChecksumCrc32c")
                    .then(|| u32::from_be_bytes(checksum.cast::<[u8; 4]>().read())),
            }
        };
        let entries = (0..ffi::rocksdb_livefiles_storage_info_count(list)).map(read_entry);
        let files = entries.filter(|file| file.name.ends_with(".sst")).collect();
        ffi::rocksdb_livefiles_storage_info_destroy(list);
        Ok(files)
    }
}

fn compute_file_crc(mut file: File) -> io::Result<u32> {
    // A cached page would hide damage on the disk.
    fadvise(&file, 0, None, Advice::DontNeed)?;
    let (mut digest, mut buffer) = (Digest::new(CrcAlgorithm::Crc32Iscsi), vec![0; READ_BYTES]);
    loop {
        match file.read(&mut buffer)? {
            0 => return Ok(digest.finalize() as u32),
            length => digest.update(&buffer[..length]),
        }
    }
}

impl Database {
    /// One step per file. A file that compaction removes meanwhile was verified by that compaction.
    /// Only the last step flushes, because a flush can start a compaction of a damaged file.
    pub fn plan_verification(self: &Arc<Self>) -> io::Result<Vec<TaskStep>> {
        let mut steps = Vec::new();
        let mut has_old_files = false;
        for TableFile { name, byte_count, crc } in list_table_files(&self.rocks)? {
            has_old_files |= crc.is_none();
            let database = self.clone();
            steps.extend(
                crc.map(|crc| TaskStep::new(byte_count, move || database.verify_file(&name, crc))),
            );
        }
        if has_old_files {
            let database = self.clone();
            // SAFETY: the closure keeps the database open.
            let verify_blocks = move |status| unsafe {
                ffi::rocksdb_verify_checksum(database.rocks.as_raw_ptr(), status)
            };
            steps.push(TaskStep::new(0, move || call_with_status(&verify_blocks)));
        }
        let database = self.clone();
        steps.push(TaskStep::new(0, move || database.rotate_manifest()));
        Ok(steps)
    }

    fn verify_file(&self, name: &str, expected_crc: u32) -> io::Result<()> {
        let damage = match File::open(self.rocks.path().join(name)).and_then(compute_file_crc) {
            Ok(crc) if crc == expected_crc => return Ok(()),
            Ok(crc) => format!("crc={crc:08x} differs from expected_crc={expected_crc:08x}"),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                if !self.list_live_files()?.iter().any(|file| file.name.ends_with(name)) {
                    return Ok(());
                }
                error.to_string()
            }
            Err(error) if error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) => {
                error.to_string()
            }
            Err(error) => return Err(error),
        };
        Err(CorruptionError(format!("{name}: {damage}")).into())
    }
}
