//! Types and interfaces that the layers of a node share.
