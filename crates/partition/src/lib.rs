//! Partition tree, intents, item queues and migration of one replica group.
