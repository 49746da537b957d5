---
- name: Examine
  ansible.builtin.import_tasks: examine.yml

- name: Install the package, which stages its release
  ansible.builtin.import_tasks: install.yml
  when: qmesh_package | length > 0

# A file that packaging/release has named says which release it is. Only its hash counts.
- name: Stage the binary
  vars:
    qmesh_release: "{{ qmesh_binary | basename | regex_replace('^qmesh-(.*)-linux-[a-z0-9]+$', '\\1') }}"
  ansible.builtin.copy:
    src: "{{ qmesh_build_path }}"
    dest: "{{ qmesh_releases }}/{{ qmesh_release }}/"
    mode: "0755"
    directory_mode: "0755"
  when: qmesh_binary | length > 0
