package bucket

// OpenFolderSyncing is OpenFolder with a function in place of fsync.
var OpenFolderSyncing = openFolder
