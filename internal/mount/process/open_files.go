package process

import (
	"fmt"
	"os"
	"path"
	"strconv"
)

// ListOpenFiles implements FileTable.
func (p *Proc) ListOpenFiles(threadID, descriptorCount int) (files []FileID) {
	table, err := os.Open(p.getPath(threadID, "fd"))
	if err != nil {
		return nil
	}
	defer table.Close()
	descriptors, _ := table.Readdirnames(descriptorCount)
	for _, descriptor := range descriptors {
		if file, err := IdentifyFile(path.Join(table.Name(), descriptor)); err == nil {
			files = append(files, file)
		}
	}
	return files
}

// GetWorkingDirectory implements FileTable.
func (p *Proc) GetWorkingDirectory(threadID int) FileID {
	directory, _ := IdentifyFile(p.getPath(threadID, "cwd"))
	return directory
}

// ListWorkingDirectories implements FileTable.
func (p *Proc) ListWorkingDirectories() (directories []FileID) {
	entries, _ := os.ReadDir(p.getRoot())
	for _, entry := range entries {
		if processID, err := strconv.Atoi(entry.Name()); err == nil {
			directories = append(directories, p.GetWorkingDirectory(processID))
		}
	}
	return directories
}

// AreThreadsOfOneProcess implements FileTable.
func (p *Proc) AreThreadsOfOneProcess(threadID, otherID int) bool {
	_, err := os.Stat(p.getPath(threadID, fmt.Sprint("task/", otherID)))
	return err == nil
}
