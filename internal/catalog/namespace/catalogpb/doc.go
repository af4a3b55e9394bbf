// Package catalogpb holds the catalog's rows and log commands.
package catalogpb
