//! RocksDB's settings. `journal/index-store.md` has the measurements.

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompressionType, InfoLogger, LogLevel,
    Options, WriteBufferManager,
};

use super::verification::enable_file_checksums;

/// A search of a memtable misses the CPU's caches at most of its steps, so memtables are small, and
/// several are flushed into one file.
const MAX_MEMTABLE_BYTES: usize = 4 << 20;
const MEMTABLES_PER_FLUSH: usize = 8;
const MAX_MEMTABLE_COUNT: usize = 4 * MEMTABLES_PER_FLUSH;
const LEVEL_ZERO_FILE_COUNT: i32 = 8;
/// Equal for data, filters and indexes, so that any block can reuse an evicted block's memory.
const BLOCK_BYTES: usize = 8 << 10;

/// All memtables together, and any one compaction, fit into an eighth of `reserve_bytes`.
pub fn create_options(
    cache: &Cache,
    memory_bytes: usize,
    reserve_bytes: u64,
) -> Result<Options, rocksdb::Error> {
    let max_temporary_bytes = reserve_bytes / 8;
    let memtable_bytes = MAX_MEMTABLE_BYTES
        .min((memory_bytes / 2).min(max_temporary_bytes as usize) / MAX_MEMTABLE_COUNT);
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(cache);
    // Each insert probes about six filters, and each false positive is a disk read. Above
    // level 0, Ribbon filters give the rate of a 15-bit Bloom filter in about 11 bits.
    table.set_hybrid_ribbon_filter(15.0, 1);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    table.set_metadata_block_size(BLOCK_BYTES);
    table.set_block_size(BLOCK_BYTES);
    table.set_cache_index_and_filter_blocks(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);

    // A MANIFEST names the first and last key of every file since its creation. Replacing it at
    // each change erases those of removed files, and repairs a damaged MANIFEST.
    let mut options = Options::default()
        .get_options_from_string("max_manifest_file_size=1;max_manifest_space_amp_pct=0")?;
    // Otherwise the blocks of removed files stay cached, and the cache grows to its limit.
    options = options.get_options_from_string("uncache_aggressiveness=300")?;
    options.set_manifest_preallocation_size(0);
    // A LOG file would keep the keys that bound each compaction.
    options.set_info_logger(InfoLogger::new_callback_logger(LogLevel::Error, |level, message| {
        // The list of options at each start has a level above every other.
        if matches!(level, LogLevel::Error | LogLevel::Fatal) {
            tracing::warn!(message, "RocksDB reported an error");
        }
    }));
    options.set_stats_dump_period_sec(0);
    enable_file_checksums(&mut options);
    options.create_if_missing(true);
    options.set_block_based_table_factory(&table);
    // The last level holds nine tenths of the rows, and takes half of the writes.
    options.set_compression_type(DBCompressionType::None);
    options.set_bottommost_compression_type(DBCompressionType::Lz4);
    options.set_write_buffer_size(memtable_bytes);
    options.set_max_write_buffer_number(MAX_MEMTABLE_COUNT as i32);
    options.set_min_write_buffer_number_to_merge(MEMTABLES_PER_FLUSH as i32);
    options.set_level_zero_file_num_compaction_trigger(LEVEL_ZERO_FILE_COUNT);
    options.set_target_file_size_base(max_temporary_bytes / 8);
    options.set_max_bytes_for_level_base(max_temporary_bytes / 2);
    options.set_max_compaction_bytes(max_temporary_bytes);
    // Without a limit of its own, the manager only charges memtables to the cache.
    let manager = WriteBufferManager::new_write_buffer_manager_with_cache(0, false, cache.clone());
    options.set_write_buffer_manager(&manager);
    options.set_memtable_prefix_bloom_ratio(0.02);
    options.set_memtable_whole_key_filtering(true);
    options.set_max_background_jobs(4);
    options.set_bytes_per_sync(1 << 20);
    Ok(options)
}
